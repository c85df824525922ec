# Bug 383: over a slow link a snapshot never ended

Found by: a tester of the admitted limits (a model).

## How it showed

An empty node behind a link of 2 Mbit/s was never ready. The link had carried 24 MB for 6 MB of books when the run was ended.

## Cause

Either side dropped a snapshot after 3 s with no word from the other. A chunk of 1 MiB took longer than that to cross, and a node hears of a frame only once all of it has come. Each new try began from nothing, behind the chunks of the last.

## Fix

While one frame takes long, the driver tells its node twice a second that more has arrived (`Input::Receiving`). The receiver then keeps that sender's snapshots, and tells it to keep them too.

Two other ways were weighed, and not built. A timeout that doubles after each stall would also slow every repair on a network that loses frames. Chunks that shrink when answers are slow would also shrink when the receiver throttles itself, and it pays for a whole chunk each time.

## The case still failed now and then

On a busy machine, one run in eight carried 24 MB and was broken, and another carried 13 MB. The first guess was the timeout of a snapshot's first two steps, but an offer that times out wastes no bytes.

A link on which no whole frame arrives for three heartbeats counts as broken, and one chunk blocked it for seconds. Later chunks could then go round it, where nothing kept their snapshot alive. That is [bug 392](bug-392-snapshot-on-a-slow-detour.md).
The failed runs were not traced, so this cause is inferred: traces of later runs show the path changing to and fro.

Chunks now begin small, and grow only while they are answered quickly. After that the case held in 22 runs of 22, which carried 7 to 11 MB. In the two traces that were read no snapshot had stalled. The extra bytes were half of a range that had split meanwhile.

## Test

`an_empty_node_catches_up_though_one_chunk_takes_many_seconds_to_reach_it` failed without the fix. Also `snapshot_on_slow_link.py`, among the fault cases.

## Cost

Each connection for frames wakes twice a second. Bug 392 has the cost of small chunks.
