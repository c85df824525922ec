# Bug 66: an unreadable sector stopped a node again and again

Found by: the audit of 4ba760e.

## How it showed

One place in one table file gave `EIO`. The compactor read it, and the node stopped, six times in 20 s.

## Cause

`EIO` counted as a disk that may come back, so the node stopped with its store intact, and then planned the same compaction.

## Fix

A block whose read fails twice is damage, and is repaired as in [bug 11](bug-11-one-bad-bit-costs-a-store.md). If the failure was
only passing, a replica is copied needlessly, and nothing is given up. It never condemns the store.

A sector that a *start* must read is [bug 108](bug-108-bad-sector-at-a-start.md).

## Test

`tests/faults/bad_pages.py sector`.

## Cost

None.

## Attempts to break it

Five nodes were killed, and each restarted with an unreadable place in its newest log file: in the header, amid the batches, or beyond their end.
All five repaired the file and served the right balance. What is left is [bug 108](bug-108-bad-sector-at-a-start.md).
