# Bug 407: credits behind a transfer in doubt took small nodes beyond their memory

Found by: a tester of the fixes (a model). [Bug 307](bug-307-write-memory.md)'s entry had guessed at it.

## How it showed

A cell died while it paid some shops, and later credits to them could not settle. The shops' nodes, of 256 MiB, took up to 635, where 307 are allowed.

## Cause

Each range took 180,000 such credits, or 28 MiB of them, on a node of any size and with any number of ranges. Every replica keeps them, and copies them into each state that it saves.

## Fix

A node adds up the locks of all its replicas at each heartbeat. Beyond a 64th of `memory_mib`, an account that is stuck takes no more credits. Other accounts are not affected.
A leaseholder's intent counts for at least 64 bytes, since it takes about a kilobyte however short its id.

To keep 28 MiB of locks on a node of 256 MiB would take saved states that do not copy them. That was not tried, and would have left the number of ranges unbounded.

## Test

`credits_pile_up_behind_a_doubt_only_as_far_as_their_node_has_memory`, and `tests/faults/growth/credits_behind_a_doubt.py`. Its highest peak was 489 MiB without the fix, on a release build, and 178 with it, on a debug build.
A third of the simulator's seeds have next to no room for such credits.

## Cost

Such credits are `overloaded` sooner on a small node: that case committed 70,007, where it had 242,759. A default node has room for 64 MiB, which is one or two full ranges.
Followers keep some locks that have ended, and those count too. That falls short of a promise, and is [bug 414](bug-414-fewer-credits-than-promised.md).

**Changelog:** Credits behind a transfer in doubt no longer take a node beyond its memory. They are `overloaded` once its ranges' locks take a 64th of `memory_mib`.
