# Bug 418: declines and sweeps run out of time in the line for indexes (open)

Found by: the fixer of [bug 409](bug-409-pools-wait-too-long.md) (a model), as what that fix leaves. No release had it.

## Cause

After an expiry, a decline or a sweep needs the exact sum of a pool's holds, and so its whole index. If many pools lack room, that line can outlast a deadline. No fix has been built.

## Test

A scenario that is expected to fail is in [an unmerged patch](unmerged/memory.patch), and not yet in the suite.
