# Bug 310: an interrupted restore did not go on once a layer had been added

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

The same command exited with 3.

## Cause

It chose the newest backup before it asked the cluster.

## Fix

It goes on with the backup that the ranges are loading, if that restore too began with no `--at`. The ranges tell which by the chain's id, which is then inverted. To take up any restore would have given an older moment to an operator who had asked for the newest.
The refusal in that case names the `--at` that finishes it.

## Test

`the_same_command_finishes_a_restore_though_a_newer_backup_has_come`.

## Cost

One more request to each range.

## Attempts to break it

The first form of the fix refused to finish a restore that 05fafd51 had begun, whose id is not inverted. Such a restore now goes on if its backup is still the newest.
The chain's id also changed with the stored format, and no longer does.
