# Bug 899: a successor's first layer called a sound backup damaged

Found by: a tester of backups (a model), on real processes.

## How it showed

After a planned switch, `backup --incremental --archive OWN` in the same place said that a file was missing. No file was.

## Cause

The old cluster's archived files were looked for in the successor's archive.

## Fix

A layer rests on one archive, since `--old-archive` can name only one. If the backups below name files at another URL, and the given archive lacks them, `--incremental` says so before it copies anything, and asks for a full backup. `--follow` and `--final` take one.

The design was to refuse whenever the URLs differ. That would also refuse an archive that has moved, or that two machines mount at different paths, and both of those worked.

## Cost

A successor with an archive of its own begins with a full backup.

## Test

`tests/faults/backups/successors_layer_blames_the_archive.py`, and `a_layer_rests_on_one_archive_wherever_that_is_now` in `crates/tallydb/tests/ports/backup/places.rs`.
