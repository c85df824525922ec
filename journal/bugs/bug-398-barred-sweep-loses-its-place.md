# Bug 398: an attempt that was barred went to the back of its queue

Found by: the simulator (seeds 62000674 and 62001268 with all six flags, on a commit that never landed).

## How it showed

After the last fault, a sweep that was sent again had no outcome within its 5 s. About a dozen writes queued for its payer, and placement was moving leases. No answer was wrong.

## Cause

A new tenure bars every attempt that began before it. The sweep waited up to a second for its payer, and by then the lease of one of its other rows had moved.
Its next attempt was the youngest in the queue, so it waited as long, and was barred again. In the first seed that happened four times.

## Fix

The attempt after a barred one keeps its age, until it has to abort rather than wait. A row counts that age when it chooses among the writes that need it to themselves.
Keeping the age alone did next to nothing, since that choice went by the time of arrival.

With 16 clients that sweep one payer for 8 s, 10 ms between nodes, and a pause of 300 ms between moves of the payee's lease, these many calls failed:

| | Calls |
|---|---|
| Before, on three world seeds | 23, 24, 28 |
| With the age alone, on one | 22 |
| With both, on three | 0, 0, 1 |

## Test

`a_sweep_that_is_barred_keeps_its_place_in_its_payers_queue`, in `crates/testing/sim/tests/sweep_queues.rs`, which failed without the fix.

## Cost

None was measured, and no format changes. A call still loses its place if its own coordinator's lease moves, as it also did in both seeds. That is the doubt of [bug 94](bug-94-flood-in-doubt.md).
