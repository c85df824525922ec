# Bug 898: a second promotion said that a planned switch was not final

Found by: a tester of backups (a model), on real processes.

## How it showed

The successor took a full backup in the same place, and the older folders were deleted. `restore --promote` then said that commits might be lost.

## Cause

It worked its answer out afresh, from whichever backup covered the moment. That was the successor's own.

## Fix

It answers from the standby's note of [bug 896](bug-896-whole-standby-cannot-open.md), or else from the manifest of that very moment. With neither, it prints the moment, and `final` is null.

## Cost

A second run lists the source's tokens only while that manifest is there.

## Test

`tests/faults/backups/second_promotion_says_otherwise.py`, and `a_second_promotion_says_the_same_once_the_sources_backups_are_gone` in `crates/tallydb/tests/ports/backup/standby.rs`.
