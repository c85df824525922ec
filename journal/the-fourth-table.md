# Where the time goes: the fourth table

This follows [the third](the-third-table.md), which had not found the limit. It is again five nodes and the generator on one virtual machine with 32 AMD EPYC cores and one disk.

**bc9959f7 commits 600,000 transfers a second and refuses none. It held a p99 of 50 ms in two runs of three, and not over 100 million transfers. So the rate that we claim stays 500,000.**
The aim of 800,000 is missed. No change since 4bfc0079 made the standard mix faster: the higher rate had just never been run.

## Against 2fc6029d

Both were built in release, with LTO and without SQL, and ran alternately for a minute each, 2fc6029d first. Each round had new labs and a new seed. Nothing was refused, and every run was verified. Each commit used its own generator.

    benchmarks/trial/one_machine.py --seed N standard:200000 --flags="--threads 5"    # 2fc6029d; N is 431 to 433
    benchmarks/trial/one_machine.py --seed N standard:600000
    benchmarks/trial/one_machine.py --seed 434 long:600000

| Commit | Offered/s | Commit p50, ms | Commit p99, ms | Reads' p99, ms | CPU for a transfer, µs | Bytes on a replica | Steal, cores |
|---|---|---|---|---|---|---|---|
| 2fc6029d | 200,000 | 16.5, 16.8, 17.2 | **53.9**, 44.3, 46.9 | 97, 79, 85 | 71.9, 71.8, 68.7 | 551, 550, 546 | 0.02, 0.15, 0.03 |
| bc9959f7 | 600,000 | 30.8, 33.0, 31.8 | 45.7, **52.9**, 48.4 | 67, 73, 70 | 26.2, 26.7, 26.6 | 195, 196, 195 | 0.02, 0.18, 0.02 |
| | 600,000, for 167 s | 33.1 | **77.4** | 87 | 27.8 | 201 | 0.01 |

Each is at its edge, and held in two runs of three. So the gain is about three times. No rate between 500,000 and 600,000 was run.

- **A usual second has a p99 of 42 to 46 ms,** so a few slow ones decide a run.
- **Every run has a second of 124 to 191 ms among its first two.** In a separate run I counted the tenures that opened in each second. Its two seconds over 100 ms had two and eight, and all 21 after them had none and stayed within 47 ms.
  Placement moves about a dozen leases for load once the load begins. Look-ups stayed at 0.2 to 0.3 cores, so cold rows are probably not the cause.
- **The long run had a stall of three seconds,** at 97, 319 and 283 ms, and slower seconds towards its end. The log's writes had a p99 of 27 ms, against 8 in a short run, so I suspect the disk. That is not proved.

## What limits the rate

These are single runs of 4bfc0079, of 15 to 20 s. Threads are in µs for a transfer, with the busiest one's share of a core.

| Offered/s | Committed/s | Commit p50, p99, ms | Tenures | The node's | Sessions | The engine's | The busiest sender | Cores busy | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 600,000, with no LTO | All | 33, 51 | 7.4; 41% | 4.9; 60% | 4.9; 62% | 3.0; 36% | | | 0.05 |
| 600,000 | 591,000 | 58, 385 | 8.6; 56% | 4.9; 59% | 4.4; 55% | 3.7; 44% | 64% | 22.7 | 1.9 |
| 700,000 | All | 48, 147 | 7.7; 57% | 4.2; 62% | 4.0; 61% | 3.2; 45% | 61% | 23.3 | 0.03 |
| 800,000 | 580,000 | 323, 1,290 | 9.5; 54% | 5.5; 68% | 4.3; 58% | 4.8; 56% | 93% | 27.0 | 0.7 |

**No thread is full on average. Latency is the limit,** and nearly all of it is in the stage `replication`: 38.5 ms of a mean of 39.0 at 700,000. [Short turns](short-turns.md) took 10 ms off the median at 650,000, left the p99 as it was, and cost 2 µs, so they stayed out.
The profiles are flat. At 700,000 the dearest functions had 10% of the tenures' threads (`RowPrefetch::finish`), 11% of the node's (`memmove`) and 5% of the sessions'. Only the engine's writer and the flush have a peak, of 61% and 47%.

The generator takes 6 cores at 600,000, with no function over 6%. Its senders are about 60% busy there, so it does not limit that rate, and I left it alone. From 800,000 it is part of the limit.

## The one change of speed

[Gathering on the streams' threads](stream-threads.md) was timed by itself, with a switch, at 150,000 a second. The Rust client took 55.8 µs. The stream took 84.2 without gathering and 66.7 with it, and its median went from 16 ms to 18.
That is one run each, with 0.7 to 0.8 cores of steal. On bc9959f7, in two alternate pairs, the stream took 71.0 µs against 59.6, and 69.4 against 55.7. There was no time for a third pair.

## Surges

The third table's recovery of 4 s was by another method. Its senders had fallen behind, and went on sending the surge after its end. They now drop what is unsent 50 ms after it. **That is a change of the benchmark, and no gain of the database's.**

| Build | Due/s | Committed in each second | The p99 in the seconds after, ms |
|---|---|---|---|
| 4bfc0079, by the old method | 1,000,000, of which 880,000 to 980,000 ended in each of the last two seconds | 648,000 to 778,000 | 1,483, 1,393, 23 |
| The same code, with at most 131,072 requests in flight | 1,000,000 | 553,000 to 686,000 | 45, 23, 24 |
| bc9959f7, by the new method | 1,200,000; what was sent was not recorded | 659,000 to 775,000 | 2,949, 25, 23 |

With that bound the clients refuse the rest themselves, and the last two seconds of the surge had a p99 of 52 and 59 ms. So the seconds of latency in a surge are all backlog.

## The other rows

[The manual](../docs/measurements/benchmarks.md#other-loads-and-faults) has them.

| Build, all with LTO but the last | Rows |
|---|---|
| bc9959f7 | The stream and the second run of events, both on a million accounts; the failover; the surge |
| 2ec44392, with [the patch](patches/benchmark-rows.patch) | The rolling restart, statements, daily limits, the standby, and the first run of events |
| 4bfc0079 | 5,000 a second, 640 ranges, one payer, and the hostile mix |
| As in the third table | 200,000 a second, the wide clock, and one payee |

- **Daily limits** were timed by offering 800,000 a second for 8 s, with at most 131,072 requests in flight, before and after every account got a limit. The second run began at once, and by its end 64 ranges had become 136.
  A transfer then took 54.9 µs and 728 bytes, against 22.8 and 188. At 150,000 a second it took 87 µs, at a p99 of 25 ms. I took no profile.
- **Events** left at 54,000 to 56,000 a second, both while following and while catching up on an idle cluster. The process used a quarter of a core, so it mostly waits. Whether for the feed or the broker is not known.
- **The first run of events failed its check of order.** The script stops the process and starts it again, and assumed that nothing is then repeated. But a stop abandons what is in flight, and the promise is only about first arrivals.
  The patch checks those, and still allows no repeat in the delivery that is never stopped. The second run passed, with 940 repeats. The first run's topic was not kept.
- **Ten nodes** took 99.8 and 104.0 µs at 150,000 a second, while placement was still moving replicas. Two runs with the threshold for relays at 0 took 101.6 and 102.1.
  But the one whose counters I printed showed no relayed call, and I did not find out why. So **the cost of forced relays is still not measured.**

Not run: five minutes of `calm` or `stalls`, cold rows, a standby of larger books, and the standard mix just before and after limits were added to the code.

## Wrong guesses

- That some thread would be full at the limit.
- That two good runs of a minute out of three promised a good long one. I chose the long run's rate by that rule, and had no time for a lower one.
