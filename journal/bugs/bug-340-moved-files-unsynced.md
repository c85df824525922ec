# Bug 340: a cluster that was moved by copying acknowledged commits on files that were never synced

Found by: the tester who checked a record of requests against every promise (a model).

## How it showed

The files were copied with `cp -a` and recovered, and the new cluster took a payment. After a power cut, both `FORMAT` files of every log were empty, and some table files too. No node started.

## Cause

Neither `recover apply` nor a start synced files that it found and had not written. An empty marker also passed for another release's, so even one such node was never replaced.

## Fix

Both sync every file and folder of a store whose copy guard does not match, before that guard is renewed. Empty markers count as damage.

`syncfs` would be one call, but waits for all else that is dirty on the volume.

## Test

`moved_files_unsynced.py`, among the fault cases, and `empty_markers_are_damage_and_no_other_format`, in `crates/io/server/src/store/repair.rs`.

## Cost

The first use of a copy waits until it is on the disk.

## Archives and backups

Those can be moved by copying too. A node now syncs an archive's file when it verifies it, before it drops its own copy, and a layer of a backup syncs the backups below it before it is reported.
That costs one sync for each such file. `tests/faults/backups/moved_backups_unsynced.py` cuts the power under a layer, and is broken on 05fafd51. The archive's part was not tried under a power cut. Files whose history no node has any more are for whoever copies them to sync.
