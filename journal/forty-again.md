# Forty machines again: what limits the standard mix?

**Decision.** Relays stay the default above 25 nodes, at their present intervals. Placement stays as it is.

**Status.** In use. The questions and the guesses were written before the runs. [The manual](../docs/measurements/scale.md) has the second trial's figures.

## The questions

[The last trial](ten-and-forty.md) failed 10 to 42% of 600,000 transfers a second, while most cores idled. [The merchant's pile](merchants-pile.md) and [placement](holding-still.md) were changed afterwards.
One machine cannot test those changes: forty nodes fill it at 20,000 transfers a second, its packets cost almost nothing, and no host starves one node at a time.

| Question | Smallest cluster that answers it |
|---|---|
| Does the standard mix now hold 600,000 a second? If not, which limit refuses, and where? | 40 machines of 8 cores, and 10 for the load |
| Relays or direct sending, for clients and for nodes? | The same |
| Each node commits only 15,000 a second. Do longer turns and fewer packets bring a transfer from 120 µs to 70? | The same |
| Do the leases that placement moves on busy hosts gain anything? | The same |
| How much of the p99 is the hosts' own? | The same, with a bare UDP echo beside the load |
| What do the three failures, a lost zone and 6,000 ranges cost at that rate? | The same |
| Do 400 nodes carry 150,000 a second from 5,000 clients, given enough sending threads? | The same, with ten nodes on each |

The hosts change from minute to minute, and a restart cools every row. So the first trial's build changes its settings every ten seconds, by the wall clock, and one run compares six variants in turn.

## Guesses, before the runs

- **Direct sending fails less,** since a call then depends on one starved machine fewer.
- **Most CPU is spent for each turn and each packet,** so doubling the intervals saves a third, and costs little latency on these hosts.
- **The windows of admission control refuse first.** They stop growing once a commit takes 60 ms, and here most do.
- **The tunnels limit 400 nodes.** Ten nodes send more packets than one machine's tunnel passes.

## The first trial

The build was 4bfc0079 with LTO and [the rotating settings](patches/rotating-settings.patch). Three runs of 130 s offered 600,000 transfers a second on 60 million accounts. **No transfer or read failed in any variant, and every answer was right.**
The hosts were calmer than last time: they took 0.2 to 0.8 cores from the median machine, and not 1.0. But in the second run one machine lost 4.4 cores throughout, which is what broke the last trial. So I credit the changes to the pile and to placement, though no run left them out.

Each row has 14 to 16 s, from two or three turns, and [the full output](../benchmarks/results/scale/variants) has every second. Latencies are those of the median second. The samples count each packet on about four interfaces, so packets are 26% of their figure.

### Relays or direct sending

| | Commit p50, p99, ms | µs a transfer | Packets a second from a node | UDP echo: p50, p99, ms |
|---|---|---|---|---|
| **Relays** | 40, 103 | 94 | 8,800 | 3.2, 22 |
| Direct | 59, 140 | 103 | 23,200 | 12.6, 48 |
| Clients direct, and nodes relayed | 56, 181 | 99 | 16,500 | 6.3, 54 |
| Nodes direct, and clients relayed | 52, 158 | 101 | 17,000 | 6.5, 39 |
| Relays, with all intervals about doubled | 50, 108 | 78 | 4,700 | 2.5, 19 |
| Direct, with all intervals about doubled | 58, 142 | 93 | 14,500 | 7.3, 38 |

The first guess was wrong. Direct sending fills the machines' tunnels, as the echo shows, and the second run agreed: 41 ms against 63 at the median. The last trial's direct runs probably failed less because the merchant's lease happened to move less.
Where packets are cheap, direct sending would spare the node's thread 7 µs, and might win. No such network was to be had.

### Longer intervals

| Turns; links to the cell; other links | Commit p50, p99, ms | µs a transfer | Of which the node's thread, frames, sessions |
|---|---|---|---|
| **0.75; 1; 3 ms** | 42, 98 | 96 | 37, 17, 13 |
| The same, with the busiest threads on three cores | 43, 97 | 93 | 35, 16, 13 |
| 1.5; 1.5; 4.5 ms | 44, 92 | 89 | 32, 15, 12 |
| The same on three cores, with no tenure threads | 50, 131 | 83 | 36, 14, 12 |
| 3; 3; 6 ms | 60, 123 | 76 | 24, 10, 9 |
| 4; 4; 8 ms, on two cores | 71, 148 | 65 | 22, 8, 9 |

The last two rows also had clients that sent every 5 ms, and not 3. Compaction comes in bursts, and adds up to 8 µs to a row by chance.

**The targets of 70 µs and 50 ms pull against each other.** Only the slowest row is within the first, so the second guess was half right: the saving is there, but it is not free. The nodes used 1.4 cores of 8, and latency is what a payment notices, so the intervals stay.
The third row may be a small gain. It is within the noise of one run, and would add a rule for large clusters to the cadence.

In a profile of the first row, the kernel had 53% of the frames' threads and 39% of the sessions', mostly to sleep and wake. No function of ours had 4% of the node's thread.

### Placement and admission

The second run widened the tolerance for load by 60 points, and let nodes stall far more before they counted as slow. With relays its p99 was 173 ms, against 103 and 98 in the runs before and after. Its worst machine also lost more cores, so that does not prove that the moves gain anything.
But nothing argues for fewer: the third run opened under one tenure a second, against 12 to 25 moves last time. With slowness overlooked, starved nodes were judged to be *far*, which has no probation, and their leases went to and fro.

The third guess was wrong too. No window refused anything, and windows four times as large changed nothing.

### Four hundred nodes

These had `split_rate` at 5,000 and the second run's placement, so the bulk load left 1,273 ranges, and not 4,600. Cutting 800 ranges took 68 s, and opening the accounts 56 s.

| Load | Links send every | Result |
|---|---|---|
| 150,000 a second from 5,000 clients on 50 threads | 9, 18 and 30 ms in turn | 83% failed. The outcomes of 145,162 were still unknown when the benchmark gave up, so the run is not verified |
| 150,000 from 20 clients | 15 ms | 94% failed. Verified |
| 50,000 from 5,000 clients | 15 ms | 15% failed, while the nodes refused nothing and committed in 54 ms at the median. Verified |

**The last guess was right.** At 150,000 a second each machine sent 26,000 to 31,000 packets a second, and the echo's p99 was 3 to 8 s. A node has 79 peers in its zone and 375 transfers a second, so nearly every prepare, vote and decision is a packet, whatever the interval.
Once relays are late, routers go round them, which adds links and packets. The cluster then committed less than it did at 50,000.

**A load thread can stay stuck.** At 50,000 a second a healthy thread took 0.22 cores for its hundred clients. But about 15 of the 50 filled their cores during the cold start, and stayed so, sending probes and learning the same pages of routes again.
A third of one such machine's time was in one binary search, which went through all later routes whenever it was given a range's own start. It now compares only those whose first 16 bytes tie. Why the probes went on is not known: with 30 nodes on one machine, a thread of 200 clients that was nearly frozen for 7 s recovered at once.

The trial took 22 minutes and 144 core-hours. Four of those minutes went on waiting for one overloaded run to settle its doubts.

## The second trial

The build was 717fa272, with no patch. [The manual](../docs/measurements/scale.md) has its figures. It took 32 minutes and 210 core-hours.
The hosts took 1.6 cores from the median machine, which is four times as much as in the first trial. So the two cannot be compared, and a slower build is not ruled out, though a transfer took 91 µs against 94.

**Five minutes held, and the start did not.** The first trial's cold start had failed nothing. This one failed 988,000 transfers in 11 s, while ranges split and 220 leases moved.

**The third guess was right after all, under faults.** With ε at 250 ms, 562,000 refusals were for `crowded_account`, and the merchant's node refused 276,000 calls from its queue. Commit wait is meant to count against no window, and at half the rate it failed nothing. The cause was not looked for.
After the pause, nearly all refusals came from one other node's queue, probably the merchant's next leaseholder.

**Placement does not hold still on such hosts.** In the five minutes, 357 ranges saw 285 leases leave slow nodes and 346 move for load. Nothing failed for it. With 6,000 ranges it moved about 130 a second, and elections moved more.

**Six thousand ranges were never run before, and cost more than the target allows.** At 300,000 a second the node's thread took 100 µs a transfer, against 52 with 390 ranges in the run with faults. Its profile is flat: the replicas' and groups' steps lead it, at 2 to 4% each.
On the tenures' threads a quarter went on looking for ids, in books that had 400 million by then. Both runs followed an overload, so they may overstate the cost.

**Uniform transfers grew only 1.7 times.** I ran the forty after three long runs and the ten on new books, which was a mistake of order. Some machine of forty was always short of four cores.

**The cheaper search did not save 400 nodes.** At 25,000 a second the clients still sent 11.7 million probes, and the tunnels filled. Links sent every 10 ms, which is the most that the setting allows, and not 15. So the search's own gain is not measured, beyond a test that counts its comparisons.

## What is left

- Routers answer lateness with more packets: they go round relays, ping, and probe. Where the network is the limit, that makes a collapse of an overload.
- A load thread with a hundred clients can stay stuck in probes. Its cause is not known.
- A replica costs the node's thread too much for 6,000 busy ranges on forty nodes.
- Not run: 2fc6029d on the same machines, a standard mix above 600,000 a second, and 5,000 clients with connections of their own.
- Not run on one machine: the moves of forty calm or stalling nodes over five minutes. Two runs of ten nodes that were meant to force relays relayed nothing, so that cost is not measured either.
