# Bug 440: a write that runs out of time in a moving queue is `unavailable`

Found by: a fixer (a model), in 3 of 32 seeds with the layout and load of the seed of [bug 429](bug-429-place-lost-with-the-coordinator.md). Without the fix of bug 415, 4 of them ended as `outcome_unknown` instead.

## How it showed

300 sweeps of one payer need over five seconds in all, with zones 10 ms apart. Those that find no turn should be `overloaded`, since the cluster is healthy, but 226 were `unavailable`.
Both say that nothing happened. It has been shown only in the simulator.

## Cause

A write that has queued for 1.5 s is rejected alike whether its row is stuck or keeps serving others.

## Fix

A write notes its row's last version when it first queues. If the row has a later one when the write runs out of time, and has no intent in doubt, the row is crowded.
It then votes `Crowded`, and the coordinator rejects the commit as contended. The client tries again as it did before, and ends with `overloaded` at its deadline.

| Weighed | Why not |
|---|---|
| Count the turns that the write has missed. This was built, and never merged | A row whose attempts all abort, since their other range is down, has turns too, and serves nobody |
| Reject the prepare as overloaded | A coordinator in another range passes that on as final, so the write would lose the rest of its deadline |

## Test

`sweeps_that_find_no_turn_in_a_healthy_cluster_are_overloaded`, in `crates/testing/sim/tests/sweep_queues.rs`, which was expected to fail. It passes with the world seeds 0 to 16.
[Bug 429](bug-429-place-lost-with-the-coordinator.md) has the runs of both fixes together.

## Cost

Sixteen bytes in each write that waits. A write that once found its row crowded is `overloaded` even if the range then fails before its deadline. Both answers say that nothing happened.
