# Bug 327: a restored cluster's backup lacked users' keys of recent moments

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

With a retention of an hour, `restore --at` a moment 13 s before the backup was refused.

## Cause

A backup halves its reach until the nodes accept it. A restored cluster's versions begin at the restored moment, so that could skip half of the time since.

## Fix

The halving stops at each restored moment on its way (`backup/src/layer.rs`).

## Test

`a_restored_clusters_backup_has_users_keys_from_the_restored_moment_on`.

## Cost

At most one more probe for each earlier restore or recovery.
