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

That run did not show the cause of the stalls. There were three suspects, and [later runs](#it-is-the-disk) point to the second.

- The cores waited for their host for 559 s in all, against 1 to 4 s in each of the short runs beside it.
- The disk takes about 1.2 GB/s, and [at times far less](stalls.md). A replica wrote 645 bytes for a transfer, where two logs, a flush and a compaction should come to about 450.
- In the worst seconds no write to the log took over 137 ms, and no turn over 260. So commits waited for something else, perhaps for admission while the engine was behind.

## It is the disk

Five nodes on a quiet machine, 5 million accounts, the standard mix for 42 s, on 85f9f5ce with the patch that is described [below](#files-that-were-deleted-and-made-again). Every answer was verified.

| Offered/s | Data on | Commit p50, p99 | Failed | Writes to the log that took over 15 ms |
|---|---|---|---|---|
| 350,000 | tmpfs | 17, 33 | None | None |
| 350,000 | The disk | 27, 225 | None | 1,145 |
| 280,000, three runs | The disk | 20, 97; 17, 52; 18, 53 | None | 498; 141; 73 |
| 280,000, three runs without the patch, alternately with those | The disk | 20, 294; 18, 47; 20, 588 | 0.2%; none; 0.4% | 527; 38; 1,263 |

The disk took over 1,000 MB/s in the first seconds. In the bad runs it stayed between 640 and 800 MB/s from about the 27th second, after some 20 GB, and syncs stalled. Compactions had begun by then, so either may be the cause.
An earlier build, on another such machine, met the stalls within 15 s at 350,000 a second, and failed 12 to 27% of its transfers in four runs of four.

Once syncs stall, locks pile up, turns take over 100 ms, leases change hands, and the new leaseholders must load their rows.

A replica writes 500 to 550 bytes for a transfer: 310 to the log and its mirror, 30 to 60 for pages of those that are written twice, 115 to tables, and at least 20 to fill new log files.

## Files that were deleted and made again

raft-engine keeps old files for reuse only while they and the live ones are fewer than one and a half times its threshold for a purge. A slow flush leaves more files live, so it deletes
more. Each is then made anew and filled, which writes it twice, and slows the flush further. A small model of its purge, with a flush every 3 to 7 files:

| Threshold, in files | Files made anew, if a flush lasts 2.5 files | If it lasts 5 |
|---|---|---|
| **8** | 0 to 19% | 7 to 53% |
| 10 | none | 0 to 14% |
| 12 | none | none |

That the run met this is a guess, from its bytes. I tried ten, and took it back. Two tests of the log failed, which count on when a purge comes and on how much it copies,
and there was no measured gain to set against that. Twelve would also put off the first reuse, from the twelfth file to the sixteenth.

To keep deleted files as spares does neither, and [long-runs.patch](patches/long-runs.patch) does that. **It gained nothing that showed.** In the runs above, filling wrote 31 to 35 bytes for a transfer with it, and 34 to 38 without,
nearly all for the first dozen files. The two worst runs were without it, but the disk was given no more in them. It may matter in longer runs. It has not been through power cuts.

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
