# Where the time goes: the third table

This follows [the second](the-second-table.md). It is again five nodes and the generator on one virtual machine with 32 AMD EPYC cores and one disk. [Separate machines](ten-and-forty.md) have an entry of their own.

**68362ba6 holds 500,000 transfers a second, in three runs of a minute and for 100 million transfers, at a commit p99 of 38 to 43 ms.** The musts of 34 µs and 240 bytes are met too. The aim of 800,000 is not.

## Against 2fc6029d

Both were built in release, with LTO and without SQL, and ran alternately, 2fc6029d first. Each round had new labs and a seed of its own. Each run had 5 s of warm-up, and every one was verified. Each commit used its own generator.

    benchmarks/trial/one_machine.py --seed N standard:200000 --flags="--threads 5"    # 2fc6029d
    benchmarks/trial/one_machine.py --seed N standard:500000
    benchmarks/trial/one_machine.py --seed N long:500000

| Commit | Offered/s | Refused | Commit p50, ms | Commit p99, ms | Reads' p99, ms | CPU for a transfer, µs | Bytes on a replica | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| 2fc6029d | 200,000 | 0.7%, none, none | 25.2, 16.6, 18.5 | 403, 41.5, 59.1 | 617, 71, 88 | 72.1, 71.4, 68.7 | 612, 551, 535 | 2.08, 0.09, 0.05 |
| 68362ba6 | **500,000** | None | 27.2, 25.4, 25.5 | 42.3, 43.4, 37.5 | 64, 67, 58 | 28.5, 29.5, 28.7 | 196, 197, 198 | 0.36, 0.15, 0.11 |
| | **500,000, for 200 s** | None | 26.7 | 43.2 | 65 | 29.7 | 198 | 0.07 |

- **2fc6029d's own limit lies between 150,000 and 200,000 a second.** It held the lower rate [three times](the-second-table.md), and the higher once in three. So the gain is 2.5 to 3.3 times.
- **The limit of 68362ba6 was not found,** since no higher rate was run. The machine had 21 of its 32 cores busy, 5.6 of them with the generator, and the disk wrote 502 MB a second.
- **The margin is small.** In the long run eight seconds had a p99 over 50 ms, and one had 156, for no known cause. In all four runs the second second had 63 to 85 ms. All had a quiet host, and builds on the way here missed 50 ms with two or three cores of steal.
- A node holds 2.7 to 2.8 GiB after a minute, against 2.3 to 2.5 at the lower rate. The longest audit takes 1.2 to 1.4 s, against 0.6 to 0.8.

| Threads: µs for a transfer; the busiest one's share of a core | 2fc6029d, 200,000, first run | 68362ba6, the long run |
|---|---|---|
| The node's | 18.1; 74% | 6.0; 68% |
| Tenures | 8.3; 23% | 7.5; 36% |
| Sessions | 10.5; 44% | 5.6; 59% |
| Frames | 8.7; 35% | 1.8; 24% |
| The engine's writer | 4.5 | 2.8 |
| Flushes, compactions and RocksDB's own | 11.0 | 4.2 |
| The log and its syncs | 4.5 | 0.6 |
| Look-ups; audits | 3.3; 2.0 | 0.5; 0.4 |

No thread is full on average. [Long turns](long-turns.md) are in force at this rate, and the stage `replication` takes 21.8 ms of a commit's mean of 21.9. So it is latency that limits the rate now, and the tenures take the most CPU.

## On the way

These builds had no LTO. Each row is one run of 10 to 20 s, on one of two hosts, so none counts as a gain. Nothing failed, and every run was verified.

| Build | Offered/s | Commit p50, p99, ms | µs | The node's thread (its share of a core), tenures, sessions, frames, engine | Steal |
|---|---|---|---|---|---|
| 2fc6029d | 200,000 | 21.6, 47 | 76.9 | | 1.6 |
| | 250,000 | 28.9, 147 | 67.1 | | 0.4 |
| | 300,000 | 22.4, 95 | 56.4 | | 0.1 |
| 6fed48ff, before this work | 400,000 | 31.8, 83 | 40.2 | 10.0 (83%), 7.7, 7.6, 3.8, 4.4 | 1.7 |
| 140b3681: lists of commits, steps as bytes, tapes and fixed rows | 500,000, twice | 24.8, 64; 26.4, 51 | 32.2, 34.3 | 8.0 (86%), 6.3, 7.3, 2.4, 3.0 | 0.05 |
| The same with long turns | 500,000 | 33.9, 47 | 29.6 | 5.9 (61%), 7.2, 6.9, 1.5, 3.2 | 0.1 |
| | 650,000 | 53.9, 127 | 27.8 | 4.6 (63%), 7.8, 5.3, 1.2, 3.2 | 0.01 |
| 854b38cf: the packed client too | 500,000 | 25.8, 52 | 33.2 | 8.2 (86%), 6.8, 7.1, 2.6, 3.1 | 0.7 |
| 90125bd5 | 450,000 | 31.0, 60 | 33.8 | 8.4 (77%), 7.3, 7.1, 2.7, 3.3 | 3.1 |
| | 500,000 | 23.1, 38 | 30.6 | 7.4 (77%), 6.5, 6.7, 2.4, 2.8 | 0.2 |

- The packed client took the generator from 7.8 cores to 6.2 at 500,000 a second. Seven senders in place of the usual number were 85 to 93% busy and spoiled the p99, so that number stays.
- Long turns cost 2.4 ms at the median and 7 ms at p99 at 200,000 a second, which is why they are only [a second level of strain](long-turns.md).

**The changes were not timed singly.** I built five commits for that, and ran out of time before their turn. Opening the accounts at ε = 250 ms took minutes, because each of the set-up's batches waits out two commits.

## The other rows

The manual had them until [the fourth table](the-fourth-table.md). The rows of 640 ranges, one payer and one payee are of 854b38cf, and the rest of 90125bd5. The wide clock, the surge, the hostile mix and 200,000 a second had 1.1 to 2.2 cores of steal.

- **640 ranges** took 112 µs against 88, and the node's thread was 93% busy. An earlier run, of 140b3681, had a p99 of 41 ms.
- **The stream** took 84.7 µs against 57.2, and its own threads had 28.5 of them.
- **The hostile mix** is not short of CPU on the node's thread. The stage `locks` has a p99 of 98 to 105 ms, and every second with a burst has a p99 over 115.
- **One payer, and one payee beyond 450,000 a second,** were refused while no thread was over 55% busy on average. The payee's refusals were for `crowded_account`.
- **After the surge,** 348,000 more transfers failed in three seconds. The senders may have been behind too.

Not run: ten nodes with forced relays, one payer at 150,000 a second, cold rows, the cost of limits on accounts, and five minutes of `calm` or `stalls`.
