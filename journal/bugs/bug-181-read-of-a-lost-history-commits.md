# Bug 181: a transaction committed on a read from a history that was lost

Found by: a tester, on real processes.

## How it showed

A key was 10 in a backup, and then became 500. A transaction read 500, and the cluster was lost and restored. The client sent its commit again, as it must. It committed, paid out 500, and overwrote the 10.
So did one that had read the new cluster just before the restore, and one that had read a write which the survivors of a range lacked. Scans passed in the same way.

## Cause

A read is validated by timestamps: the row must not have been written since. That holds only if the reader saw this history. A restore loads old timestamps, and a revival takes new ones away.

## Fix

A range's state has the time at which it first served after its last restore or revival (`RangeState::continuous_since`). A read from before that conflicts, as one below the garbage collection horizon does.
Splits and merges keep it. A commit that has a record still gets its first answer.

## Test

`a_transaction_that_read_before_a_restore_conflicts`, in `crates/testing/sim/tests/restore.rs`, and `a_transaction_that_read_a_lost_write_conflicts`, in `crates/testing/sim/tests/survivors/lost_reads.rs`.

## Cost

A range's state has one more field, which is part of formats 10 and 9. A transaction that spans a recovery runs again, even if nothing that it read was lost.
If the range reopens on a fast clock, transactions that read it conflict until that time has come.

## Limits

The old cluster must have stopped before the new one opens, as the runbook says, and their clocks must be within their bounds.
A read at a past timestamp gives the history that survived, so a transaction that only reads can see both, if it spans a restore.

## Considered and rejected

Raising the horizon itself needs no field. But it would refuse reads of keys from before a recovery, which the way out of [bug 157](bug-157-torn-by-survivors.md) needs.

## Attempts to break it

All six first cases now conflict: a read and a scan, each from the old cluster, from the empty one, and from before a revival. Through two recoveries under load, 3,534 read-modify-write transactions
left every counter equal to its balance, and each got its first answer when it was sent again. One that had committed on such a read *before* the loss is [bug 193](bug-193-payment-on-a-lost-write.md).
