# Bug 442: a blank cluster can hold its first write for as long as two nodes are down (open)

Found by: a tester of the fixes of regions and recovery (a model). It came with the wait for the first write in [bug 252](bug-252-one-region-commits-alone.md), so no release has it.

## How it showed

Five seeds lay in one place, in zones 1, 1, 2, 3 and 4. Nothing had been written. The nodes of zones 3 and 4 died, and the other three restarted. Every write was then `unavailable`, and neither `/readyz` nor `status` said why.

## Cause

A cluster in one place stores no round trips. After the restart only two zones of four can be measured, which does not show that no region has most of the votes.

## Fix

It was found too late for one to be built and tested. The directory could store that the first write has been allowed. Starting either of the two nodes should end the wait, since it holds with only one down.

The wait stays, since without it one region could lose acknowledged commits.

## Test

`tests/faults/recoveries/held_write.py` is expected to fail. It holds with `--control`.
