# Getting more from the node's thread

**Decision.** Keep one state-machine thread for each node, and make it cheaper: fewer cache misses, ranges that write to the engine in turn, and historical reads on other threads.

**Status.** The savings are in use, but one thread was not enough: see [tenure-threads.md](tenure-threads.md).

**Prior art.** Single-threaded execution, as in H-Store (Stonebraker et al., "The End of an Architectural Era", 2007) and TigerBeetle.

## The problem

Once the [stalls](stalls.md) were gone, throughput was bounded by each node's one state-machine thread: 79% busy at
100,000 transfers a second, 85% at 125,000 and 88% at 160,000, with the longer turns showing as latency. A quarter of the machine was idle.

## Fewer, longer turns did not help

I had blamed waking other threads, which was 43% of that thread at 75,000 a second. One 16 s run of each, on a quiet machine:

| Shortest turn; proposals every; threads for frames | At 37,500: p50, p99, cores | At 140,000: p50, p99, the node's thread |
|---|---|---|
| 0.25 ms; 1.5 ms; 4 | 11.9, 23 ms, 14.2 | 22, 86 ms, 89% |
| **0.25 ms; 1.5 ms; 1** | 10.3, 18 ms, 12.0 | 20, 75 ms, 90% |
| 0.5 ms; 1.5 ms; 1 | 11.7, 20 ms, 11.1 | 27, 84 ms, 87% |
| 0.5 ms; 3 ms; 1 | 11.9, 19 ms, 9.6 | 21, 82 ms, 87% |
| 1 ms; 1.5 ms; 1 | 15.0, 22 ms, 9.9 | 34, 91 ms, 88% |
| 1 ms; 3 ms; 2 | 14.7, 22 ms, 8.1 | 28, 79 ms, 85% |

The pools for calls and look-ups also differed. Longer turns save up to 40% of the CPU at low load, and nothing where it
matters, since a busy node's turns grow by themselves. At 140,000 the kernel is 7% of the thread. The rest is flat: finding a
row in the cache is 11%, copying 8%, and no other function is over 3%. It is mostly waiting for memory.

## What was shaved

These are shares of the thread in profiles on a shared machine, so they are rough.

| | Before | After |
|---|---|---|
| Keys padded to a fixed size; ranges found by rank; entries applied where they lie; timelines reused | 68% of a core at 130,000/s | 59% |
| A batch's rows looked up back to back first, so that their cache misses overlap | 13% of the thread | about 9% |
| Link-time optimisation (quiet machine, 140,000/s) | p50 36 and 50 ms | 21 ms |

Hashing a row's key once, and not looking for a repeated prepare where there can be none, took two tenures under callgrind from 22,570
instructions for a transfer and five reads to 20,600. That was without link-time optimisation, which may have had some of it already.

Pinning each node's thread to a core of its own looked better still in one run, and giving each process six cores looked
worse. That is for an operator to decide, so neither is in the tree.

## Splits and hand-overs

These were the worst seconds of every run. A new tenure starts once the engine has the range's log, and the engine was
given every range's writes at once, ten times a second: so the tenure waited for most of two large batches, and with it a third of all
transfers. Smaller batches for everyone had cost too much ([the-tail.md](the-tail.md)). But a range's keys lie together, so
its writes gain nothing from another's company. Ranges now take turns, 10 ms apart, and one in a hurry goes next.

| The first 9 s at 120,000 a second, shared machine, alternately | p99 |
|---|---|
| All ranges at once (2fe2d1c) | 219; 200 ms |
| **In turns** (cf27cd2) | 74; 63 ms |

## Reads of the past

The standard mix has none, and they were quietly expensive. Any statement forced an early engine batch, which saved every
range's locks: 14% of the thread in the hostile mix. A read of several accounts did so whenever one had changed meanwhile. And both
queued with the look-ups that commits wait for. Now a tenure keeps replaced heads for a quarter of a second, a read waits only
for its own row's last change, and the past has its own threads.

## Not tried

- **A second thread,** with half of the node's ranges. It is the only large step left. Several nodes on one machine do
  the same today, at the price of a log and an engine each.
- **Our own write buffer** in front of RocksDB, sorted once per flush. The engine's writer is the next limit, at 70% of a
  core at 140,000 a second, and perhaps half of that is its skip list.

Transfers with several debits also formed convoys in the hostile mix, which collapsed at 60,000 a second. Making any such waiter
give way after 60 ms was no better, in one noisy pair of runs at 50,000: p99 947 ms against 667. [convoys.md](convoys.md) has what was.
