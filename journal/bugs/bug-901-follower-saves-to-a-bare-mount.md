# Bug 901: backups were saved on a bare mount point

Found by: a tester of backups (a model), on real processes.

## How it showed

The share under `backup --follow` was unmounted. The command made the folder again on the local disk, took a full backup and further layers there, and printed each as saved. A restore from the share lacked every payment since.

## Cause

An empty place was taken for a new one, also by a command that had saved backups there. A command that was started afresh had no way to tell.

## Fix

| When the share goes | What notices |
|---|---|
| Under a follower | It waits until the place has the first backup that it saved, or a later one. Since [bug 1320](bug-1320-follower-takes-the-covered-copy.md) it must be the last |
| Before a command starts | From format 14 the directory's range has a row for the hash of each URL at which a backup was saved. An empty place that has a row is refused, unless `--allow-empty-place` is given. So is any empty place while the directory does not answer |
| Between a full backup's first look and its claim | The claim must lie beside the newest backup that was seen |
| Just before the manifest is written | The claim must be there before and after, as for a part |

The design had the follower become incremental after its first save. That would go on top of an old copy that lies under the mount point, as it does when backups were moved to the share. To demand the follower's *last* backup would stop it for good once an operator deletes a damaged layer.
A path is noted both resolved and as it was given, since a link that lies on the share goes with it. An auditor may add rows, at one a minute for each node after a burst of 360.

## Cost

A flag to reuse an emptied place, or to begin one while the directory is down. One more call for each command, and two more requests to the store for each backup.
A cluster's first backup at a URL still cannot tell, and a restored or recovered cluster has no rows. Nor does a fresh command notice an old copy under the mount point.

## Test

`tests/faults/backups/follower_saves_to_a_bare_mount.py`, and `a_follower_waits_for_its_share_and_begins_no_other_place` and `no_command_begins_afresh_in_a_place_that_has_become_empty_unless_it_is_told_to` in `crates/tallydb/tests/ports/backup/places.rs`.
