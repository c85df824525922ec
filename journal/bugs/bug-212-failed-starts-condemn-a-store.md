# Bug 212: starts that failed turned a boot token against its own store

Found by: reading [boot tokens](../boot-tokens.md), and shown on real processes. No release had it.

## How it showed

Three nodes had been restarted 32 times. All were killed. Two each ran for a moment with no leader, and were then killed while they started again. At their next start they said that
"the store is older than its boot token", and took new lineages. Every disk was sound and no machine had rebooted, but the cluster had lost its majority, and only `recover` could have brought it back.

Whatever ends a start at that point is likely to strike many nodes at once: full disks, a limit on memory, or a supervisor's timeout.

## Cause

A token names the run that wrote it, and proves a log only if the log lists that run. The log lists 32. To make room it forgets a run that no leader vouched for, unless the engine's record names it,
since nobody was thought to hold anything of such a run. But the token does. A start lists its run in the log first and stores its token later, so one that ended in between could drop the run that the token still named.

The simulator did both in one step. So although it had crash loops of a hundred starts, none of them failed.

## Fix

The log keeps the token's run, as it keeps the engine's.

## Test

`starts_that_fail_do_not_turn_a_boot_token_against_its_own_store` fails without the fix, when node 1 doubts the only disk that it ever had. `World::fail_to_start` stages such a start.

## Attempts to break it

On five real processes, all were killed under load. Three were then started and killed 70 times, at random moments up to 0.6 s into the start. That was done three times over.
Each time those three served by themselves, with every balance right, and none doubted its store.
