# Bug 440: a write that runs out of time in a moving queue is `unavailable` (open)

Found by: a fixer (a model), while it worked on [bug 429](bug-429-place-lost-with-the-coordinator.md).

## How it showed

300 sweeps of one payer need over five seconds in all, with zones 10 ms apart. Those that find no turn should be `overloaded`, since the cluster is healthy, but some are `unavailable`.
Both say that nothing happened. It has been shown only in the simulator.

## Fix

It was worked on together with that of bug 429, and is not merged either. The cause was not written down.

## Test

`known_issue_440_sweeps_that_find_no_turn_in_a_healthy_cluster_are_overloaded`, in `crates/testing/sim/tests/sweep_queues.rs`.
