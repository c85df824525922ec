# Bug 309: a follower ended while a directory was not mounted

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

`backup --follow` exited with 3 when the archive's share was away for 8 s, and said that history was missing.

## Cause

It ended at the second error in a row that was not passing. A directory that is not mounted seems to have lost its files.

## Fix

Once it has saved a layer, it goes on after any error that an outage can cause. With an archive, one error stood both for missing files and for another history. A failed comparison now also compares the layers below, so that another history still ends it.

## Test

`a_follower_outlasts_files_that_are_away_for_a_while`.

## Cost

A follower whose chain has lost a file for good warns and keeps trying until there is a new full backup. `tallydb_backup_age_seconds` shows that it saves nothing.
