# Where the time goes: the first table

[The second table](the-second-table.md) has later figures. The script now takes its rates as `standard:150000,200000`.

**This is not full size.** It is five nodes and the generator on one virtual machine, with 32 AMD EPYC cores and one disk. Full size is forty machines, and the only runs there are earlier ones, of 2fc6029d.

**The machine mostly waits.** At 150,000 transfers a second it is 43% busy, and a commit spends 99% of its time at the leaseholder in `replication`. The shared disk is at 72% of what such a disk has been seen to sustain, and writes five times the bytes that are needed.

## Method

71cbed04 and 2fc6029d were built without SQL, and ran alternately, three times each, with 2fc6029d first. Each run had a new lab, a seed of its own and 5 million accounts in 67 or 68 ranges. Each rate had 5 s of warm-up and 30 s of the standard mix.

    benchmarks/trial/one_machine.py --seed N 150000 200000 100000

Stages come from the nodes' histograms, and their quantiles are interpolated. Threads' times come from `schedstat`, four times a second. The host took up to 7 of the 32 cores (*steal*), so trust CPU and bytes more than tails.

## Rates

No request failed, and every run was verified. Each cell has the three runs in order.

| Offered/s | Commit | Commit p50, ms | Commit p99, ms | Read p99, ms | CPU for a transfer, µs | Steal, cores |
|---|---|---|---|---|---|---|
| 100,000 | 2fc6029d | 19.2, 15.4, 14.3 | 52, 38, 31 | 56, 46, 39 | 94.0, 93.7, 92.1 | 4.7, 1.8, 0.4 |
| | 71cbed04 | 14.1, 14.2, 14.3 | 27, 27, 27 | 36, 38, 38 | 91.1, 92.0, 92.0 | 0.3, 0.3, 0.5 |
| 150,000 | 2fc6029d | 23.8, 17.8, 18.0 | 54, 47, 51 | 74, 59, 65 | 79.2, 76.7, 78.5 | 5.7, 2.3, 2.3 |
| | 71cbed04 | 21.5, 21.4, 19.1 | 48, 315, 51 | 69, 87, 66 | 77.2, 77.2, 76.9 | 4.8, 3.7, 2.1 |
| 200,000 | 2fc6029d | 43.4, 23.9, 25.0 | 151, 70, 84 | 215, 114, 146 | 69.1, 72.2, 72.7 | 7.4, 3.5, 3.6 |
| | 71cbed04 | 31.8, 34.9, 31.0 | 113, 184, 122 | 188, 313, 210 | 70.6, 69.0, 70.8 | 4.1, 2.8, 3.1 |

**The highest rate tried at which 71cbed04 kept its p99 within 50 ms in all three runs is 100,000 a second.** Each commit did so once in three at 150,000.
The CPU differs by under 3%. The tails at 100,000 follow the steal. At 200,000 the median p99 is worse, 122 against 84 ms, though the ranges overlap. No other order of runs was tried.

## The table

The first column is 71cbed04: the median of its three runs, unless all are given. The last is one run of 10 s, on busy hosts, in which fewer things were recorded.

| | Five nodes on one machine, 150,000/s | The limit | Earlier: 2fc6029d on forty machines of 8 cores, 600,000/s offered |
|---|---|---|---|
| **Against the limit** | | | |
| Transfers committed in a second | 150,000 | About 1,100,000, by the disk | 529,000; 12% were refused |
| Servers' CPU for a transfer and its reads | 77 µs | 4.3 µs | 185 µs |
| Bytes to the disk, for a transfer on a replica | 613 | 113 | |
| Bytes sent for a transfer | 1,130 | | 1,600 |
| **A commit, ms: p50, p99** | | | |
| As the client saw it | 21.4, 51 | 8 | 161, 2,357 |
| The admission queue, for any call | 0.7, 3.0 | 0 | |
| At the leaseholder, after that | 16.8, 34 | 8 | A mean of 95 |
| – `lookup` | 0.0, 1.1 | 0 | |
| – `locks` | 0.0, 1.8 | 0 | |
| – `replication` | 16.7, 34 | Within those 8 | A mean of 88 |
| – `commit_wait` | 0.0, 0.9 | The rest of them | |
| One write to the log | 4.0, 17 | | |
| **The cores** | | | |
| Computing | 21% | | 30% for all three |
| Sending and receiving | 11% | | |
| Writing the log | 4% | | |
| The generator | 8% | | On other machines |
| Steal | 11% | | 10 to 22% at the median machine, over all those runs |
| Idle, or waiting for the disk | About 46% | | |
| **Threads: µs running, µs waiting for a core; the busiest one's share of a core** | | | |
| The node's (computing) | 22.1, 0.6; 68% | | 47; 81% |
| Tenures (computing) | 7.4, 3.0; 14% | | |
| Look-ups (computing) | 4.1, 3.5; 3% | | 38 |
| The engine's writer (computing) | 5.4, 0.5; 16% | | |
| Flushes (computing) | 3.5, 0.0; 14% | | |
| Audits (computing) | 2.1, 0.4; 3% | | |
| Frames between nodes (sending) | 12.0, 1.4; 36% | | 19 |
| Clients' sessions (sending) | 11.0, 1.8; 35% | | 16 |
| The log's writer (disk) | 4.8, 2.5; 14% | | |
| Syncs, and filling spare files (disk) | 2.8, 4.4; 5% | | |
| **Waiting for the disk** | | | |
| Share of the time with a request under way | 94%, at 460 MB/s | 640 MB/s | |
| Log writes under way on a node, on average | 3.3 | | |
| **The slowest** | | | |
| The five leaseholders' p99, ms: least to most | 34 to 35; 58 to 252; 33 to 34 | | |
| The slowest thousandth at a leaseholder: mean ms, and `replication`'s part | 63, 56; 208, 190; 61, 57 | | |
| The median second's p99, ms | 38, 35, 38 | | |
| The worst second's | 80, 512, 69 | | |
| **Around the load** | | | |
| Opening the accounts | 16 s for 5 million | | 215 s for 60 million |
| The check | 3 s for 35 s of load | | 159 s for 22 s |

**How the limit was counted.** A commit must wait 2ε, which is 8 ms, and replication can overlap that. The CPU and the bytes are those of a prototype that is not in this repository, in one earlier run at 400,000 a second, with its data in memory.
It did only the mix's happy path, on five nodes and in batches, with no elections, splits, retries or audits, so it is a floor and no design. Five replicas of its 113 bytes fill [640 MB/s](long-runs.md#it-is-the-disk) at 1.1 million transfers a second.
So the median commit is 2.7 times its limit, the bytes 5.4 times, and the CPU 18 times.

## Why the slowest were slow

It was not one slow node, nor more work on one: in two runs of three the five leaseholders' p99s were within 1 ms, though one coordinated 20,000 transfers a second and the others about 33,000. The slowest commits waited for others, in `replication`.
They come in bad seconds. Of the three worst seconds in each run:

| Seconds | What else happened in them |
|---|---|
| 4, with a p99 of 62 to 83 ms | Flushes took 0.9 to 2.1 cores, and the disk wrote 540 to 620 MB |
| 2, with 69 and 78 ms | An audit took 3 cores, beside a flush. The log's writes had a p99 of 25 and 33 ms |
| 1, with 512 ms | The log's writes had a p99 of 489 ms, with no flush and little steal. This one stall gave its run a p99 of 315 ms |
| 2, with 60 and 66 ms | Nothing stood out. Each was next to an audit's second |

These are coincidences in time. No run left audits or flushes out.

## What it does not explain

- **`replication` is 17 ms, where a log write is 4 and a round trip 2.** The stage is not divided further. It has the wait for each node's turn on every hop, and for the slowest of a transfer's ranges.
- **The client's p99 is 14 to 17 ms above the leaseholders',** in the two runs with no stall, and the queue accounts for 3. The generator's own delays were not timed.

## What follows

The machines mostly wait, so change how they coordinate first: time the parts of `replication`, and write fewer bytes, since 613 of them fill the disk at 209,000 transfers a second.
Then give the node's thread less to do. It is the only one that is more than half busy. On forty machines it and the look-ups cost 85 µs, against 26 here.

## After the move to h2

By 51d17a29 the gRPC port used h2 directly, calls carried their waiting time, and the migration's gate had changed. It ran against 2fc6029d by the method above, in release, with `one_machine.py --seed N 100000 150000`. No request failed, and every run was verified.

| Offered/s | Commit | Commit p50, ms | Commit p99, ms | CPU for a transfer, µs | Steal, cores |
|---|---|---|---|---|---|
| 100,000 | 2fc6029d | 14.2, 14.2, 14.3 | 31.2, 64.1, 30.3 | 96.7, 97.1, 96.8 | 0.01, 0.01, 0.02 |
| | 51d17a29 | 14.2, 14.3, 14.1 | 52.4, 34.7, 24.0 | 93.4, 97.4, 96.0 | 0.01, 0.03, 0.01 |
| 150,000 | 2fc6029d | 15.8, 14.7, 15.8 | 52.9, 30.2, 81.7 | 80.8, 78.2, 88.2 | 0.04, 0.01, 0.03 |
| | 51d17a29 | 15.0, 16.2, 15.0 | 30.3, 91.8, 31.6 | 80.9, 82.5, 80.9 | 0.01, 0.03, 0.02 |

**51d17a29 is not measurably slower.** The medians of CPU differ by under 1%, and the ranges of p99 overlap. Three runs cannot rule out a small cost, and no change was timed by itself.

**Neither commit kept its p99 within 50 ms in all three runs at either rate,** though there was almost no steal. The cause was not looked for, and no lower rate was tried.
