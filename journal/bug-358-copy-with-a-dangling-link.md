# Bug 358: a dangling link keeps a copied node from starting

Found by: a tester of the last fixes (a model). No release had it. **It is open.**

## How it showed

A node on a copy of its files, with a dangling symbolic link in its data directory, stopped with "No such file or directory" and named no path. By reading, `recover apply` fails alike.

## Cause

The fix of [bug 340](bug-340-moved-files-unsynced.md) syncs every file of a copy, and `sync_if_copied` takes a link that leads nowhere for an error.

## Fix

None yet. It should pass over such a link outside the store, and name the path otherwise.

## Test

`tests/faults/recoveries/copy_with_dangling_link.py`, which is expected to fail.
