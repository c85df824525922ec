# Bug 311: with a bad page on the only survivor, `recover verify` asked to be run again for ever

Found by: a tester of the admitted limits (a model).

## How it showed

With every node up, it exited with 4, and blamed the directory.

## Cause

Every passing error got the same advice.

## Fix

After such an error it asks the directory for damaged replicas, names them, and exits with 1, which ends the runbook's loop.

## Test

`damaged_survivor.py`, among the fault cases.

## Cost

The loop also ends if a peer is about to repair the replica. The message says how to tell.
