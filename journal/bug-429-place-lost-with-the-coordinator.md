# Bug 429: a queued write loses its place whenever its coordinator's lease moves (open)

Found by: a fixer (a model), while it traced the simulator's runs that stall after their faults have ended.

## How it showed

A sweep waits behind twenty rivals for its payer. Its id lies in another range, whose lease moves every 400 ms. It never gets its turn, and ends as `outcome_unknown`.
It has been shown only in the simulator.

## Cause

An attempt that waits ends with its coordinator's tenure, and the next joins the back of the payer's queue.

## Fix

One was built, with changes to how coordinators and rows treat a waiting attempt. It was still being reworked when the code was closed, and had passed no sweep of seeds, so it is not merged.

## Test

`known_issue_429_a_sweep_whose_coordinator_keeps_moving_gets_its_turn`, in `crates/testing/sim/tests/sweep_queues.rs`.
