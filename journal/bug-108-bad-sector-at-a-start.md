# Bug 108: a bad sector that a start must read can keep the node down

## How it showed

It follows from the fix of [bug 9](bug-09-failed-read-cuts-the-log.md): a read that fails at a start fails the start, every time.

## Cause

Nothing tells a bad sector from a volume that is away for a while, and that could be so on every node at once.

## Fix

A start now makes a new log file from the old one and its mirror ([bug 102](bug-102-damaged-framing-costs-a-store.md)), if that gives up nothing that
could have been in the sector. It writes the engine's spares back over what it cannot read.

## Still open

The mirror is not synced, so it cannot prove that the sector in which the log ends had no more batches. That sector still keeps the node
down, and so does one in a small file such as `FORMAT` or `SYNCED`, or in a run's root that the spare does not reach. Nothing is lost, and the runbook says to replace the disk.

## Test

`a_bad_sector_is_given_up_only_if_the_mirror_has_all_that_was_in_it`, and `known_issue_108_a_bad_sector_at_the_end_of_the_log_is_repaired`.

## Cost

None.
