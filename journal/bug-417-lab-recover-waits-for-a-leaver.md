# Bug 417: `lab recover` waits for a decommissioned node (open)

Found by: a tester of the fixes of recovery (a model). The fix of [bug 384](bug-384-recovery-forgets-leavers.md) caused it, and no release had it.

## How it showed

The command exited with 1 after three minutes, though the new cluster served.

## Cause

It waits until all of the lab's nodes are ready, and the recovered cluster now refuses one that had left.

## What was tried

Nothing yet.

## Test

`tests/faults/recoveries/lab_recover_with_leaver.py` is expected to fail.
