# Packing an entry once

**Decision.** Entries go from one page to the next with their ids and memos still packed. Locks pack their ids too, and the log's LZ4 skips over what is packed.

**Status.** In use.

## The problem

At 200,000 transfers a second, the engine's writer, the flushes and the log took 20 of the servers' 75 µs for a transfer. The floor was put at 4.5.
Each of five replicas spelled every id out as text, copied the entry into a `Change`, sorted those, and packed them again. A flush and a compaction each did most of that once more.
The write buffer's index missed the cache for every key, and LZ4 was the largest cost on the log's thread.

## What it gained

Five nodes on 32 quiet cores, timed alternately three times: `benchmarks/steady.py BINARY 250000 20`. CPU is of all five, in µs for a transfer, over the last ten seconds.
Only two of the new build's runs kept their threads' figures.

| | Before | After | The change on that thread |
|---|---|---|---|
| The engine's writer | 6.4, 6.8, 6.5 | 4.5, 4.5 | Packed entries, and prefetching |
| Flushes | 4.6, 5.1, 4.7 | 4.1, 3.4 | Packed entries |
| The log's writer | 5.5, 5.8, 5.5 | 3.9, 3.9 | LZ4 with an acceleration of 128 |
| Bytes written by a replica, in a new lab | 645, 641, 637 | 637, 640, 613 | Packed ids save about what LZ4 did |
| Commit p99, ms | 66, 59, 49 | 46, 46, 79 | |

Every answer was right. The host starved the cores during the last run or just after it. The tenures, which now pack the ids of locks, took 8.7 to 9.1 µs before and 8.8 to 8.9 after.
The log's spare file was paced in the same step, and was not timed by itself.

## Tried, and not tried

- **Packed entries alone gained 7%:** 2.24 µs against 2.42 for one replica, in the `transfers` example on a busy machine. I had expected a third. Half of the time in the sorter's last pass was one load:
  a batch of 11,000 entries does not fit in the second-level cache. With prefetching there and in a merge's pages, it took 1.60 against 2.04. An audit took 0.87 s against 1.2.
- **No compression below 2 MiB.** In one log file, LZ4 made 58 MB of 65. But a repair infers from a batch's size whether it is compressed, so it needed a new rule, and values that repeat themselves lost their
  compression. A test of the salvage, which counts on it, failed. LZ4's own acceleration needs no new rule.
- **Sorting only at a flush,** and keeping log entries as they came until then. By the profile that saves 2 µs more. But an audit or the change feed needs sorted batches, and would take half of it back. Not built.

The profile is now flat: decoding, sorting, encoding and the merge's heap each take about as long. The three threads still take 12 µs.

Later, the sorter came to sort single words, each with the first bits in which the batch's keys differ, and to compare whole positions only where those are alike. Sorting went from 1.6 to 0.7% of all samples, in one profile of each build at 200,000 a second.
