# Bug 194: a node doubted its own sound engine after a crash

Found by: the simulator's seeds (13122772, on 1053b3a0).

## How it showed

Every node crashed. One started again on the only disk that it ever had, and found that "the engine is older than the log". It then counted as a store that has forgotten, though no data was missing.
That was one of about 25,000 seeds, and has not been seen on real processes.

## Cause

The engine's record of the store had two writers. `Identity::stamp` adds it to a batch at the end of a turn, with the newest synced mark. But a snapshot, a founding and the first readiness each queue
one earlier in the turn, with the mark of that moment. The seed, with the marks printed, showed node 5 do this in one turn:

| Step | Engine batches |
|---|---|
| It installs a snapshot, at mark 183 | 156 has a record of 183, and 157 the snapshot |
| It installs another | 158 has a record of 183, and 159 the snapshot |
| The log reports mark 184 as synced | |
| The turn ends | 156 is stamped with 184. The others are not, since there has been no mark since |

So the engine ended on 183. After the flush of 159, the log noted 184 as flushed, and the power failed before the next flush.

## Fix

`Identity::stamp` replaces any record that was queued in a batch. Every record that reaches the engine is now made there, in the order of the batches, so its mark cannot go back.

## Test

`a_node_that_installs_two_snapshots_as_a_mark_is_synced_does_not_doubt_its_engine` stages that turn with a pause. Without the fix it fails on each of 17 world seeds.

## Cost

One pass over each engine batch's list of writes.

## Tried and failed

The first scenario staged the turn once, and failed on only 9 of 17 world seeds without the fix. Presumably the sync that it waits for is often one that an offer of a snapshot asked for, with no mark in it.
It now stages the turn twelve times.

## Attempts to break it

Crashes amid snapshots, and engines that were really rolled back, were tried on real processes: see [boot-tokens.md](../boot-tokens.md#attempts-to-break-it).
