# Bug 700: a promotion passed over a saved layer that had lost its manifest

Found by: a tester (a model), on real processes.

## How it showed

The newest layer's manifest was deleted. A plain restore refused, but `restore --promote` opened the standby for good, without that layer's payment.

## Cause

A promotion took every folder with no manifest for one that the disaster had interrupted.

## Fix

A job gives up its claim only once it has saved its backup or deleted it. So a folder with files, no claim and no mark of failure counts as damaged, for the follower too.

The rule of a plain restore would also refuse a full backup that was under way when the source died, which is an ordinary state after a disaster.
The cost is that a lost manifest goes unnoticed in a store that refuses deletions, where every claim stays, and in a folder that has no other file.

## Test

`tests/faults/backups/handover.py manifest`.
