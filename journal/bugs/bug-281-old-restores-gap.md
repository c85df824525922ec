# Bug 281: a recovery forgot the gap of a restore that 0.1.0 made

Found by: a tester of operators' procedures (a model).

## How it showed

The balance at one timestamp was 7 on the first cluster, was refused after the restore and the upgrade, and was 0 after a recovery.

## Cause

That gap is not stored. A range made it up only while it had no other, and a recovery adds one.

## Fix

A range makes it up whenever none of its gaps reaches back to its backup, and a recovery stores it with the others. That also brings it back where format 10 had dropped it.

## Test

`a_recovery_keeps_the_gap_of_a_restore_of_format_9`, in `crates/core/recovery/src/plan/tests/moments.rs`.

## Cost

Where a revival, or a recovery of format 10, has overwritten when the restore ended, the gap ends at the restored cluster's founding. That is earlier by as long as the restore took.
