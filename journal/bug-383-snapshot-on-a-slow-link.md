# Bug 383: over a slow link a snapshot never ended

Found by: a tester of the admitted limits (a model).

## How it showed

An empty node behind a link of 2 Mbit/s was never ready. The link had carried 24 MB for 6 MB of books when the run was ended.

## Cause

Either side dropped a snapshot after 3 s with no word from the other. A chunk of 1 MiB took longer than that to cross, and a node hears of a frame only once all of it has come. Each new try began from nothing, behind the chunks of the last.

## Fix

While one frame takes long, the driver tells its node twice a second that more has arrived (`Input::Receiving`). The receiver then keeps that sender's snapshots, and tells it to keep them too.

Two other ways were weighed, and not built. A timeout that doubles after each stall would also slow every repair on a network that loses frames. Chunks that shrink when answers are slow would also shrink when the receiver throttles itself, and it pays for a whole chunk each time.

## Test

`an_empty_node_catches_up_though_one_chunk_takes_many_seconds_to_reach_it` failed without the fix. Also `snapshot_on_slow_link.py`, among the fault cases.

## Cost

Each connection for frames wakes twice a second. A snapshot that takes a detour was not helped, since its bytes come from the node in between. That is [bug 392](bug-392-snapshot-on-a-slow-detour.md).
