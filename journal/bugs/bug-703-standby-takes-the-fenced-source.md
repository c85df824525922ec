# Bug 703: a standby takes a fenced source's backup over its successor's

Found by: a tester (a model), on real processes, in an attempt to break the fix of [bug 702](bug-702-fenced-source-hides-its-successor.md).

## How it shows

After a planned switch, the successor takes its first full backup in a new place. The fenced source takes one there while that is under way, and both are saved. A plain restore refuses to choose, as it should.
But a new standby of that place loads the source's backup with no warning. Its promotion says that nothing is lost, and opens without the successor's saved payment.

That happened once with the successor's backup paused, and in all three runs of the test. With no backup of the source, the payment was there in both runs.

## Cause

Four functions chose a backup, each by the clock and each with its own exceptions. The follower's first way failed as it should, but it went on to its next after any error, and that made no such check.
The promotion made it, but listed only the backups from the moment that the standby had checked. The successor's was older than that.

## Fix

One function chooses the backup that contains all others, which here is the successor's. The follower falls back only after a damaged file, and only within that history.
A standby may have loaded the source's backup before the successor's was finished, so a promotion reads every manifest, and then refuses. [The design](../choosing-a-backup.md) has the rest.

## Cost

A backup, a restore and a promotion read every manifest in the place.

## Test

`tests/faults/backups/follower_takes_the_fenced_source.py`, `no_standby_takes_a_fenced_source_over_its_successor` in `crates/tallydb/tests/ports/backup/standby.rs`, and `a_successor_is_chosen_over_a_later_backup_of_its_fenced_source` in `crates/io/backup/src/catalog/tests.rs`.
