# Bug 358: a dangling link keeps a copied node from starting

Found by: a tester of the last fixes (a model). No release had it.

## How it showed

A node on a copy of its files, with a dangling symbolic link in its data directory, stopped with "No such file or directory" and named no path. By reading, `recover apply` fails alike.

## Cause

The fix of [bug 340](bug-340-moved-files-unsynced.md) syncs every file of a copy, and `sync_if_copied` took a link that leads nowhere for an error.
So it did another user's file, and inside the store a socket, a pipe or a volume's `lost+found`. The last three also stopped the inspection of an older release's disk.

## Fix

Both walks take only files and folders, and leave `lost+found` out (`crates/io/server/src/data_dir/copies.rs`). The sync passes over what the node cannot reach, since a store that needs that does not open, and is synced again at the next start.
An inspection's copy does not, or a log could seem shorter than it is. Errors name their paths.

## Test

`what_is_not_the_nodes_own_stops_no_copy`, in that file, and `tests/faults/recoveries/copy_with_dangling_link.py`. Both fail without the fix.

## Cost

None.
