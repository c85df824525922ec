# Bug 1011: a sealed cluster that was recovered with a loss called its backup final

Found by: a tester of suspected faults (a model), on real processes.

## How it showed

A recovery took the seal from one survivor, and a range from another that had missed a payment. Its backup was final, so a promotion said that nothing was lost. In the first place, its full backup hid the layers that had the payment.

## Cause

Any seal counted as proof that the cluster had every commit. And a full backup was compared with those in its place only by when their books began.

## Fix

If the seal lies in a gap, nobody can send again what was lost, just as if the cluster were shut. So its backup is a salvage: `--final` and `--follow` refuse, and a plain one vouches only for the gap's start. The first place refuses it, since it lacks a write that is there. [The design](../choosing-a-backup.md) has that rule.

A fence that was only raised had [the same fault](bug-1110-raised-fence-sealed-after-a-loss.md). `recover plan` and `recover verify` tell of a fence.

## Cost

A sealed cluster that is recovered gives no final backup if its gap covers the seal, even if it happens to have lost nothing.

## Test

`tests/faults/backups/final_after_a_loss.py`, and `a_copy_that_lacks_a_write_is_neither_saved_nor_chosen` in `crates/io/backup/src/catalog/tests.rs`.
