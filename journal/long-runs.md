# Long runs at 350,000 transfers a second

**Decision.** Let a new id be checked against more filters at once. Leave the purge of the log as it is, for now.

**Status.** In use, but not timed. **The one long run was not steady.**

## The run

Five nodes on 32 cores and one disk, once: `benchmarks/steady.py BINARY 350000 420 --no-reads`. Ten minutes would have needed about 80 GB, and the machine had 76.

| From second | 3 | 73 | 143 | 213 | 283 | 353 |
|---|---|---|---|---|---|---|
| The median second's commit p99, ms | 2,392 | 74 | 79 | 70 | 74 | 70 |
| The worst second's | 6,095 | 1,827 | 2,245 | 1,409 | 1,458 | 938 |
| Written by all five, MiB/s | 848 | 997 | 987 | 1,081 | 1,167 | 1,214 |
| Disk in use, with the generator's history, GiB | 18 | 27 | 35 | 42 | 50 | 58 |
| The largest node's memory, MiB | 3,862 | 4,349 | 4,350 | 4,392 | 4,430 | 4,430 |
| Compaction, µs for a transfer | 3.9 | 5.4 | 4.8 | 4.6 | 5.6 | 5.2 |
| Flushes | 3.6 | 3.6 | 3.4 | 3.3 | 3.5 | 3.3 |

Every answer was right, and 2.5% of the transfers failed. No thread's cost grew much with history, and the log was trimmed. A node aims for 4,096 MiB, and may take a fifth more.

The cause of the stalls was not found. There are three suspects.

- The cores waited for their host for 559 s in all, against 1 to 4 s in each of the short runs beside it.
- The disk takes about 1.2 GB/s, and [at times far less](stalls.md). A replica wrote 645 bytes for a transfer, where two logs, a flush and a compaction should come to about 450.
- In the worst seconds no write to the log took over 137 ms, and no turn over 260. So commits waited for something else, perhaps for admission while the engine was behind.

## Files that were deleted and made again

raft-engine keeps old files for reuse only while they and the live ones are fewer than one and a half times its threshold for a purge. A slow flush leaves more files live, so it deletes
more. Each is then made anew and filled, which writes it twice, and slows the flush further. A small model of its purge, with a flush every 3 to 7 files:

| Threshold, in files | Files made anew, if a flush lasts 2.5 files | If it lasts 5 |
|---|---|---|
| **8** | 0 to 19% | 7 to 53% |
| 10 | none | 0 to 14% |
| 12 | none | none |

That the run met this is a guess, from its bytes. I tried ten, and took it back. Two tests of the log failed, which count on when a purge comes and on how much it copies,
and there was no measured gain to set against that. Twelve would also put off the first reuse, from the twelfth file to the sixteenth. To keep deleted files as spares would do neither.

With eight, a busy node's log and mirror take about 1.6 GB, whatever the size of its data.

## Filters

A new id is checked against one filter for each epoch, of about 9 million transfers, and for each newer run. Beyond 32 filters every commit went to a look-up thread, which probes the same filters
with no prefetching. By arithmetic that begins near 230 million transfers, or eleven minutes at this rate. The limit is now 64.

## The tail at 100,000 a second

The p99 there [had risen](benchmark-history.md#what-boot-tokens-lanes-and-the-historys-id-cost) to between 60 and 103 ms. In a profile on a shared machine, 24 of the 28 slowest steps
were writes to the log, and they mostly waited. On a quiet machine the p99 was 89, 62 and 122 ms before [one round of syncs](one-round-of-syncs.md), and 18, 20 and 18 after it and the check of leadership by pairs of nodes.
So the tail has gone, but the commit that had raised it was never found.

One guess, not tested: the log's thread told the kernel to drop the mirror's pages every 256 KiB. For pages that are still being written, Linux then waits for work on every processor.

At 250,000 a second, the worst seconds of a short run are now the first few, when rows are cold and several nodes flush at once.
