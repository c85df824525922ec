# Bug 440: a write that runs out of time in a moving queue is `unavailable` (open)

Found by: a fixer (a model), in 3 of 32 seeds with the layout and load of the seed of [bug 429](bug-429-place-lost-with-the-coordinator.md). Without the fix of bug 415, 4 of them ended as `outcome_unknown` instead.

## How it showed

300 sweeps of one payer need over five seconds in all, with zones 10 ms apart. Those that find no turn should be `overloaded`, since the cluster is healthy, but 226 were `unavailable`.
Both say that nothing happened. It has been shown only in the simulator.

## Cause

A write that has queued for 1.5 s is rejected alike whether its row is stuck or keeps serving others.

## Fix

One was built with that of bug 429, and is not merged either: a write that has missed two turns at its first row counts as contended.

## Test

`known_issue_440_sweeps_that_find_no_turn_in_a_healthy_cluster_are_overloaded`, in `crates/testing/sim/tests/sweep_queues.rs`.
