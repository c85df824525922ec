# Bug 37: after a rollback a slice was published twice

## How it showed

A whole cluster went back to older disks, and archived a slice again. Both files stayed under `history/`. Every later backup with `--archive` failed its checksum, and
DuckDB counted the slice twice.

## Cause

A backup listed the folder, as DuckDB does. Nothing told it which files the ranges' logs had named.

## Fix

A backup asks the ranges for their files (`ScanKind::Files`), takes only those, and warns of each other file by name.

## Still open

Other programs count the slice twice until the operator has moved the extra files away. The nodes do not do that by themselves: such a file may have the only copy of
what the rollback lost, or belong to a running cluster of the same name.

## Test

`a_backup_passes_over_files_that_no_log_has_named`. `known_issue_37_a_slice_is_in_the_archive_once_after_a_rollback` is expected to fail.

## Cost

A backup makes one more scan of each range, which reads no data.

## Attempts to break it

The fix was read again, and nothing was found. No new case was run.
