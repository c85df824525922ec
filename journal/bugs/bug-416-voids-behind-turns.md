# Bug 416: other pools' plain payments made one pool's voids time out

Found by: a tester of the fixes of memory (a model). The fix of [bug 406](bug-406-pool-without-checkpoint.md) caused it, and no release had it.

## How it showed

A node of 256 MiB led 17 pools with a million holds. One had voids, and the others only plain payments. In each of three runs, 2 to 8 voids were `unavailable` or `outcome_unknown`.

## Cause

Every row that was due a checkpoint ranked with those that writes wait for. So a void waited for the turns of all such rows, and its own index went as soon as it had been served.

## Fix

As the tester proposed, only the row that has been overdue longest ranks that high (`crates/core/txn/src/rows/indexes.rs`). A pool that has lately had a capture or a void also ranks above those with only plain payments.
And since the fix of [bug 409](bug-409-pools-wait-too-long.md), a void waits for no room at all.

## Test

`tests/faults/growth/voids_behind_turns.py`. Without the fix it failed on a release build, though it held once on a debug build and a crowded machine.
`overdue_checkpoints_take_one_turn_at_a_time_and_leave_room_for_a_pool_with_voids` checks the ranking. Bug 406's tests still pass.

## Cost

With many overdue rows, each waits longer for its turn, and its rebuilds grow meanwhile.

**Changelog:** none, since no release had it.
