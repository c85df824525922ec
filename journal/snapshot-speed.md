# How fast a replica moves

**Decision.** A large snapshot is divided into up to eight parts, which are read, sent and staged at once, and whose runs are joined in the end. Both nodes slow it down while their own commits suffer.

**Status.** In use. [scale.md](scale-history.md#one-replicas-move) has today's figures.

**Prior art.** TCP's additive increase and multiplicative decrease.

**The problem.** One replica moved at 29 MB/s on 1053b3a. One chunk of 1 MiB was under way, so the sender read, the network carried and the receiver staged in turn, and each decoded every entry and encoded it again.

## The floor

An entry is about 20 bytes, so the work is by the entry. With entries kept packed, as a compaction keeps them, `perf` shows about 4 ms of the bulk threads for each MB, on both nodes together.
The other limit is the receiver's engine, which writes files at no more than 192 MiB/s, so that they do not [starve its log](stalls.md). So about 200 MB/s is the most that a move can have, and one thread on each side cannot quite keep that up, since the
receiver's also waits for those writes.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A window of chunks in one stream | Each chunk starts where the last ended, so it is still one thread on each side. Chunks that overtake each other, and gaps in a damaged replica, would need a buffer and a way to go back |
| Send the runs' pages as they are | No decoding on the sender. But the receiver inherits all the sender's runs, must still hash every key with its own seed, and two damaged replicas could not complete each other. It would be a second kind of snapshot, held to the same 200 MB/s |
| Parts that are installed side by side | Eight times the partitions and runs on every node that was ever repaired, for good |
| **Parts that are joined** | Each part keeps the old protocol of one chunk at a time. They write one table, each in its own range of block numbers, and a run is only a list of sections, so joining copies nothing |

A part may begin inside a row's history, or a busy merchant's ranges could not be divided. A checkpoint then has one version of that row from each part, and readers take the newer.

## What each step gained

A range of 307 MB, timed from the order to its answer, on a machine that was shared.

| | Time | MB/s |
|---|---|---|
| Before | | 29 |
| Parts, and packed entries, which were not timed apart | 3.3 to 3.5 s | 89 to 92 |
| A prompt flush; and a range of 483 MB on larger nodes, which helps too | 3.6 to 3.8 s | 127 to 135 |

I had expected 150 from that. The chunks did flow at about 160 MB/s, but **1.2 s of each move was a timer.** A learner's store must be admitted, and that flushed, before it may vote. The snapshot had just been flushed,
and the next flush was allowed a second later. That second was also most of a small range's move. A node with a learner now flushes after 0.1 s, unless it is strained.
25 nodes then spread 500 small ranges 12 s after they were made, where that had taken 134 and 138 s.

**The target of 150 MB/s is missed.** By the code, an append fills RocksDB's memory table, flushes it at the limited rate, and syncs, all under one lock, so chunks flow at about four fifths of that rate. Half a second of rounds comes on top.
Raising the rate would raise it for compactions too, whose bursts set the tail of commits, and that could not be judged on a shared disk. Writing a snapshot's files outside the limiter, and ingesting them, is the next thing to try.

## Yielding to commits

The old speed was its own throttle. Now there are three.

- **Processor.** The bulk threads run at a low priority, as they did.
- **Network.** Chunks have a third queue on each connection, which every other frame passes. What the kernel has already taken is not overtaken.
- **Disk and queues.** A node is *strained* if a write to its log has taken 10 ms, its engine is behind, or calls are queueing. Each strained tenth of a second halves its rate of sending and of receiving, down to 32 MiB/s, and each calm one adds 16.
  The floor is about the old speed. Without one, a cluster that is always busy would never be repaired.

Commit latency itself would be the better signal, but it is mostly commit wait, and a node that only receives has no commits.

Eight chunks ahead of another snapshot's first could outlast the three seconds for which either side waits, on a link below about 25 Mbit/s. So any chunk between two nodes counts as progress for all their snapshots. That was reasoned, and not tried.
