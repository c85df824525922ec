# Placement holds still

**Status.** In use.

**The design.** A node is slow only if it goes on stalling more than the cluster usually does. A range's load is averaged for as long as it has not changed.

**The aim is missed.** It was to move at most 2% of leases and replicas in five calm minutes on forty nodes, and 5% while every node stalls. Tenures under stalls fell tenfold in a build that also had longer leases, and were still far above that. The longer leases were not kept, and real nodes have not run `stalls` without them.

## The problem

On [forty machines](forty-machines.md), 488 ranges saw 8,465 tenures and 3,534 snapshots in one bulk load and one run. Nothing said why, so `tallydb_range_changes_total` came first.

Forty nodes then ran on one machine of 32 cores, with 2 million accounts and 20,000 transfers a second. In `stalls`, each node is frozen for 50 to 250 ms at a time, and for a tenth of the time. Each column is one run, and every answer was right.

    benchmarks/trial/one_machine.py stalls --warmup 40 --seconds 60
    benchmarks/trial/one_machine.py calm --warmup 60 --seconds 40

| | `stalls`, before | `stalls`, after | `calm`, after |
|---|---|---|---|
| Seconds; ranges | 60; 249 | 60; 236 | 40; 216 |
| **Tenures opened** | 1,402 | 134 | 26 |
| Leases moved for suitability | 560 | 7 | 0 |
| Leases moved for load | 614 | 50 | 7 |
| Leases lost, as in an election | 121 | 28 | 0 |
| Splits asked for | 23 | 8 | 3 |
| **Snapshots** | 202 | 66 | 46 |
| Ranges that left their cell for load; for bytes | 23; 16 | 3; 8 | 0; 9 |
| Commit p50, p99, ms | 40, 476 | 37, 411 | 28, 43 |

The middle column has the first form of the longer lease, and the last has the second. [Neither was kept](#leases). `calm` was not run before the changes, and neither row ran for its full five minutes.

## Verdicts

A node was slow if its recent stalls were four times those of its four peers, and 80 ms more. When stalls come at random, some node always is. A model of the heartbeats' timer gave these false verdicts, for one node of five in five minutes:

| Stalls of each node | As it was | Against the background too | Must go on for 2 s | **Both** |
|---|---|---|---|---|
| One in 50 s, of 50 to 250 ms | 0.11 | 0.11 | 0.005 | 0.005 |
| One in 10 s | 2.4 | 0.58 | 0.58 | 0.09 |
| One in 4 s | 2.8 | 0.01 | 0.64 | 0 |
| One in 5 s, of 200 to 600 ms | 3.3 | 0.02 | 2.8 | 0.005 |

The *background* is what most nodes of the whole cluster have shown, averaged over 30 s. Stalls that are 400 ms over the limit still count at once.

**The cost.** In the model a throttled node is found after 3 s, and not 1. Where all nodes stall every 4 s, one that is also frozen for 200 ms in every 2 s is never found. A wait of 3 s was tried first, and failed the scenario that allows a slow node its leases for 10 s.

## Leases

With the verdicts alone, five simulated nodes with ten ranges opened 6, 16 and 15 tenures in two minutes, when frozen for 2, 4 and 10% of the time. Most were elections: a node forgot a stall in about 7 s, and the next outlasted its lease. With the longer lease and the longer average they opened 0, 0 and 2.

The first form remembered any wait of up to 300 ms for twenty times as long. That kept a node's lease long after pauses of its own had stopped, which a scenario forbids. The second form remembers only the peers' stalls so, and most peers must have had them. It passes that scenario, but fails a new one that the first form passed: 6 leases moved in 45 s, where 3 are allowed. I suspect two stalls in a row, which no lease of 600 ms outlasts, but did not find out.

Either form adds up to 200 ms to a failover, for about 80 s after such stalls.

## Load

Balancing used an average of 3 s, and allowed only for the noise of counting. Stalls and batches make far more. The average now lengthens, up to a minute, while a short one stays within 15% of it, or within its own measured jitter. A real change starts it again, and is followed as soon as before.

| Not built | Why |
|---|---|
| A long average always | A hot key must be answered within seconds |
| A wider tolerance on noisy hosts | The cluster would stay uneven for good, though a longer look tells noise from load |

**The cost.** Noise used to cut ranges finer by chance. With one node of four times the size, each of fifteen in turn, the toy cluster ended 18 to 22% from even, and now ends 18 to 25% from it. The means are 20.3 and 20.1%. It comes to rest after a median of 8 s, and not 39.

The three changes were not run singly on real nodes. The rows of causes above show roughly what each did, but one lease that moves makes balancing move others.

## What is left

- **Elections after brief stalls,** as above.
- **Moves for bytes.** History grows unevenly, and cells are held within 10% of each other even when each has a few hundred megabytes. Every such move is five snapshots. The gain should be weighed against the disks' size.
- **A new cluster spreads by moving.** Forty nodes take about 1,200 snapshots and 1,200 tenures before the run, because every range begins on the founders' cell.
- **A lease that an election moved is not sent back.** Balancing evens the load with whichever leases suit, and so cools more rows.
