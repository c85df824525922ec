# Bug 429: a queued write loses its place whenever its coordinator's lease moves (open)

Found by: the simulator (seed 64007845 with `--cards --cold-starts`, on c8883fb3).

## How it showed

A sweep waits behind twenty rivals for its payer. Its id lies in another range, whose lease moves every 400 ms. It never gets its turn, and ends as `outcome_unknown`.
It has been shown only in the simulator.

## Cause

Only a coordinator knows how long an id has waited. Each copy for a successor is the youngest in its row's queue.

## Fix

One was built: a client's call that is in doubt counts as having waited 1.2 s. Calls say so already, so no message changes.
Its first version believed relayed calls too, in which that bit is noise. With the layout and load of that seed, 10 of 32 seeds then failed, against 3 without it.
The second passed the simulator's scenarios, but was not measured in that way before the last checks began. So it is not merged.

## Test

`known_issue_429_a_sweep_whose_coordinator_keeps_moving_gets_its_turn`, in `crates/testing/sim/tests/sweep_queues.rs`.
