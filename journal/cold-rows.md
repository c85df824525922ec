# A cold row reads no block

**Decision.** Each section of a run can have its rows' *heads* in memory: the newest version of each, at about 15 bytes. A load probes the filters of the open epoch, and then decodes a few heads.

**Status.** In use.

**Prior art.** RocksDB's row cache; group prefetching (Chen, Ailamaki, Gibbons and Mowry, 2004).

## The problem

On forty machines with 60 million accounts, look-ups took a fifth of all CPU. A load read one page through RocksDB, and decoded half of it. On five nodes that was about 19 µs for a row of 20 million.

## Options

Only the last was built.

| | |
|---|---|
| A table of all heads, kept by the writer | One probe, but every replica pays for each version, and it must be built at each start, cleared with each span, and fit in memory |
| Heads by span of keys, merged at each flush | One probe too, but they could go stale, and every clear, install and crash would have to be got right |
| Smaller pages, or files of our own | Neither removes the read, which was about half |
| **Heads for each section of a run** | A run never changes, so they cannot be stale, and the cache of filters already evicts by section. A load still probes a filter for each run of the open epoch |

## Measured

    transfers --hurry --rate 500000 --seconds 12 --accounts 20000000 --reads cold-rows

A million rows of the fifth that the node leads are loaded once each, in no order. The three builds ran side by side on [a busy machine](written-once.md#method), once. Figures are µs of CPU for a row.

| | The first 100,000 | The next 900,000 | All, against before |
|---|---|---|---|
| Before | 14.1 | 11.4 | |
| Heads | 7.0 | 2.7 | 0.27 |
| **And prefetched in groups of 20** | 6.0 | 2.1 | **0.21** |

The first loads pay for making the heads. With 5 million accounts, a load took 1.7 to 2.5 µs from 25 million transfers to 150 million, with no prefetching, and no file was read.

On five nodes, after a restart, 1ea4ec2e's look-up threads took 7.2 µs of a transfer in the first 10 s, against 2fc6029d's 37.5. That is 0.19 of it, or 0.43 with the 8.9 µs in which leaseholders preloaded their other rows.

**The aim of a tenth is missed.** I had taken the rest for cache misses, and expected prefetching to halve it. It gained a quarter. What is left was not profiled.

## Memory

Heads share the memory of filters. Loads may fill it to three quarters, and a flush only to half, since most of its heads serve only the next checkpoint. They go first when it is short, and as soon as a checkpoint stands in for their run.
By arithmetic, a node of 4 GiB has room for about 25 million. Beyond that, a load reads a page as it did, but a checkpoint's pages are now 4 KiB and not 1.

My first rule let a section's heads be made whenever some memory was free. In a test with very little, they then crowded out the page indexes, and loads read half as many blocks again as with no heads at all.
