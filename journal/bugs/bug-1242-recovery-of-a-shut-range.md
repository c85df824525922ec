# Bug 1242: a recovery from a disk that had missed a promotion was applied, and never ended

Found by: a tester of the operator's tools (a model).

## How it showed

A standby's node went down before the promotion, and was later the only disk left. `recover apply` went through. `recover verify` then exited with 4 for ever, and blamed nodes and clocks.

## Cause

As for [bug 1240](bug-1240-recovery-takes-a-blank-range.md), the plan did not look at `Contents`. A shut range serves none of the cross-check's scans, and a recovered one takes no step of a restore.

## Fix

The same check refuses the plan, before any disk changes, and says to restore a backup.

## Test

`no_range_is_taken_from_a_replica_that_missed_the_end_of_a_restore`, and `tests/faults/recoveries/shut_range.py`.

## Cost

None: such a recovery could never open.
