# Bug 891: a promotion needed the source's archive long after the first load

Found by: a tester of backups (a model), on real processes.

## How it showed

The source took its daily full backup with `--archive`, and was then lost with its archive. The standby had all of the archived history, but could open only at a moment before that backup's payments.

## Cause

A standby read every part of any backup that was newer than what it had checked. A full backup names the whole archive.

## Fix

It leaves out each archived file that ends at or before what it has. The file's name says when it ends, so no manifest changes. The manifest's own bound would not have done, since that is one value for all of a backup's files.
The checksum of what it has and what it reads must still be the backup's.

## Cost

None. A standby that is further behind than the source's `archive_after` lacks history that only the archive has, and still needs it.

## Test

`tests/faults/backups/standby_needs_the_lost_archive.py`, `a_standby_opens_without_the_archived_files_whose_history_it_has` in `crates/tallydb/tests/ports/backup/places.rs`, and `a_standby_reads_only_the_archived_files_that_end_after_what_it_has` in `crates/io/backup/src/verify.rs`.
