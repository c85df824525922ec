# Bug 396: a part could land in a backup's folder after the backup had failed

Found by: a tester of backups (a model), by reading. 05fafd51 had it.

## How it showed

Only in unit tests. The part made the discarded folder again, which then looked like a backup that had lost its manifest. While it was the newest, `restore` needed `--at`.
All tries at a shut cluster's backup have one folder, so there the part could also replace one of a later try, which had been reported as saved.

## Cause

A task looked for its job's claim only before it wrote. A paused node, or a store that is retried for ten minutes, can write long after that.

## Fix

A task looks again afterwards, and takes its part out if the claim has gone (`backup/src/claim.rs`). Each try at a shut cluster's backup numbers its parts from a random start.

A node that dies between such a write and its second look still leaves the part. `restore` then refuses, and names the folder. To leave a mark in every failed backup's folder would cover that, but would use up a shut cluster's only folder.

## Test

`a_part_that_lands_after_its_backup_gave_up_is_not_left` and `a_late_part_of_one_try_at_a_cut_spoils_no_later_try`, in `crates/io/backup/src/claim.rs`. Both fail without the fix.

## Cost

One more `stat`, or `HEAD`, for each part.
