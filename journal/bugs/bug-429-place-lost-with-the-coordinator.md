# Bug 429: a queued write loses its place whenever its coordinator's lease moves

Found by: the simulator (seed 64007845 with `--cards --cold-starts`, on c8883fb3).

## How it showed

A sweep waits behind twenty rivals for its payer. Its id lies in another range, whose lease moves every 400 ms. It never gets its turn, and ends as `outcome_unknown`.
It has been shown only in the simulator.

## Cause

Only a coordinator knows how long an id has waited. Each copy for a successor is the youngest in its row's queue.

## Fix

Each call says how long ago its router sent the request's first copy, and relays pass that on. A coordinator backdates the id's attempts by that much, as it already did after a bar.
It is a duration, so no two clocks are compared. The age only orders waits, so a wrong one cannot change an outcome.

An earlier fix changed no message: a call that was in doubt counted as having waited 1.2 s. It was never merged.
Its first version believed relayed calls too, in which that bit is noise. With the layout and load of that seed, 10 of 32 seeds then failed, against 3 without it. It also put all such calls on a level, however long each had waited.

## Test

`a_sweep_whose_coordinator_keeps_moving_gets_its_turn`, in `crates/testing/sim/tests/sweep_queues.rs`, which was expected to fail. It passes with the world seeds 0 to 16.

These ran with the fix of [bug 440](bug-440-queue-is-unavailable.md) too. The seeds 0 to 59 pass with `--cards`. The layout and load of the first seed pass under ten sets of `--faults`, but they do so without the fixes as well.
`tally-sim traffic SHAPE --rate 5000 --millis 1500` gave these simulated latencies of the hostile transfers, in ms, in one run each. No transfer failed.

| Shape | Before: p50, p99, most | After |
|---|---|---|
| `knot` | 78, 317, 521 | 84, 306, 374 |
| `ping-pong` | 21, 44, 54 | The same |
| `pockets` | 12, 23, 40 | The same |

## Cost

One byte in each first copy, and up to three in a later one. A node keeps eight more bytes for each caller that waits. What that costs in speed was not measured.
A routing client can claim any age up to 65 s, and so go first at the rows that its token may write.
