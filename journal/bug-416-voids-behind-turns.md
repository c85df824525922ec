# Bug 416: other pools' plain payments make one pool's voids time out (open)

Found by: a tester of the fixes of memory (a model). The fix of [bug 406](bug-406-pool-without-checkpoint.md) caused it, and no release had it.

## How it showed

A node of 256 MiB led 17 pools with a million holds. One had voids, and the others only plain payments. In each of three runs, 2 to 8 voids were `unavailable` or `outcome_unknown`.

## Cause

By reading, a row that is due a checkpoint ranks with those that writes wait for. So a void waits for the turns of all such rows, and its own index goes as soon as it has been served.

## What was tried

Nothing yet. The tester proposes to let only one such row on a node rank that high at a time. That fix stays, since without it a pool became unreadable for good.

## Test

`tests/faults/growth/voids_behind_turns.py` is expected to fail.
