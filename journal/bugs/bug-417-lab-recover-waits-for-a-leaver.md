# Bug 417: `lab recover` waits for a decommissioned node

Found by: a tester of the fixes of recovery (a model). The fix of [bug 384](bug-384-recovery-forgets-leavers.md) caused it, and no release had it.

## How it showed

The command exited with 1 after three minutes, though the new cluster served.

## Cause

It waits until all of the lab's nodes are ready, and the recovered cluster now refuses one that had left.

## Fix

A lab does not wait for a node that the directory does not list, and whose `/readyz` says that it is decommissioned.
The plan's list would not do, since a later `lab up` waits in the same way, and has no plan.

## Test

`tests/faults/recoveries/lab_recover_with_leaver.py`.

## Cost

One more request to each such node, while the lab waits.
