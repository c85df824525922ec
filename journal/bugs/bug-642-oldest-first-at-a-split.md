# Bug 642: a statement read oldest first takes about a hundred reads to pass a split in its account's history

Found by: the simulator. It is open. Release 2fc6029d has the same search.

## How it shows

This ends in "a client's task never ended", on bc9959f7:

    scripts/cargo run --release -p tally-sim -- --seed 862106093 --archive --dates --trace --trace

The task is a statement by business date, oldest first, of an account whose history was split in 20 places. It is slow, and not stuck. Its reads are answered, and it was just past the 17th split when the simulator's two minutes ran out.
Each of the last seven splits took 70 to 101 probes, one after another, and 5.8 to 8.4 simulated seconds. The cluster had no faults by then, and 10 ms of latency.

The search only reads, and it uses only stretches that it has read whole, so it can lose nothing and skip no entry. That is from reading: the run ends before its history is checked.

## Cause

History is stored newest first, so `oldest_entries`, in `crates/io/client/src/statements.rs`, probes for a stretch of time that it can read whole.
If an answer's `next` lies inside the stretch, the search takes the stretch to be too full, and tries a shorter one.

But a node also gives a `next` where its range ends, however few versions it has found. So every probe that spans a split is discarded, and the search passes only when a stretch ends on the split's very nanosecond.
It overshoots, shrinks and grows again until one does. In the trace, a probe of 7 ns that had found one version, of 200 allowed, was discarded.

[The design of statements](../statements.md#a-run-of-business-days) avoided this at the borders of business days, and overlooked the borders of ranges.

## What a real client would see

This is from reading, and was not staged on real processes.

The directory splits a busy account's history by itself, once its range outgrows 512 MiB, or as little as 4 MiB in a large cluster. Neither dates nor the archive are needed, but a probe by date takes several round trips in place of one.

Over HTTP and gRPC, all the probes of a page share `request_timeout`, which is 5 s. If a probe takes over about 50 ms, as it may between regions or from the archive, the page that passes a split runs out of time.
A retry with the same cursor begins the search again, so the statement may never get past that page. Where a probe is quicker, the page is only slow.

## Until it is fixed

Read such an account newest first, which goes on from `next` and so takes one more read for each range.

## Options

None of these has been built.

| | |
|---|---|
| Give the simulator or the request more time | It hides the waste |
| Take an answer with fewer versions than were asked for as the end of a range | A node also cuts a page short by its bytes |
| Have the node say why it stopped | It is exact, but changes a message, and a statement by date would have to pass the reason on |
| Have a probe follow `next` until it has its fill | A stretch may then span splits, but a probe of large versions reads many pages only to discard them |
| **End no stretch beyond the `next` of the last discarded probe, until the search has reached it** | The best. It is one more variable in the client, and needs no reason, since a stretch may end anywhere |

With the last, the search lands on the split exactly, and goes on with a stretch of a useful length.
In a model of the search alone, with no versions and 20,000 random starts, a split about a day away took a median of 137 probes, and at most 198. With the change it took 3, and at most 7.

## Test

There is none yet. A scenario in `crates/testing/sim/tests/statements.rs` should split one account's history in several places, read it in both orders, with and without dates, and bound the number of reads for each split.
