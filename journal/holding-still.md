# Placement holds still

**Status.** In use.

**The design.** A node is slow only if it goes on stalling more than the cluster usually does. Leases outlast the stalls that most peers have. A range's load is averaged for as long as it has not changed.
Bytes are weighed against the disks, a lease that an election moved goes back, and a merchant's lease stays put.

**The aim is not shown.** It is to move at most 2% of leases and replicas in five calm minutes on forty nodes, and 5% while every node stalls. The toy cluster meets the first. Real nodes have run neither row
on the final code. Forty separate machines, with only the verdicts, the averages and the leases, [still moved many](#on-busy-hosts).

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

The middle column has the first form of the longer lease, and the last has the second. [A third](#leases) is in use. `calm` was not run before the changes, and neither row ran for its full five minutes.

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

The first form remembered any wait of up to 300 ms for twenty times as long. That kept a node's lease long after pauses of its own had stopped, which a scenario forbids. The second form remembers only the peers' stalls so, and most peers must have had them. It passes that scenario, but fails a new one that the first form passed: 6 leases moved in 45 s, where 3 are allowed. I suspected two stalls in a row, which no lease of 600 ms outlasts. A list of the stalls before each election showed other causes:

1. **A detour.** A node that was frozen for 230 ms reads its peers' news that they do not hear it, and sends all its heartbeats by way of the one peer that has not said so. That is the peer which is frozen itself.
   A node now begins no detour on such news for three rounds after it has missed one. Longer leases alone had changed nothing in that run.
2. **The scenario.** It left nodes frozen while it waited for the end of one load, before the next. It is now one load.

The third form is long enough for two stalls in a row all the same, since forty nodes have 8,000 stalls in five minutes. That came to 610 to 710 ms in the scenario. It adds up to half a second to a failover for a minute or two after such stalls,
and nothing on a calm cluster. On four world seeds, one election was left in 75 s, before the lease had grown.

A node also counted its own stalls against its peers, which raised the background. On one seed a node that was frozen for 60% of the time was therefore not slow. It now is.

`tally-sim scale --nodes 40 --ranges 6 --rate 25 --stalls 0.1` counts the same on forty simulated nodes. In its first minute, while the background was being learnt, 241 ranges opened 21 tenures: 13 for suitability, 5 for load and 3 by election.
The five minutes that count had not ended after 45 on an overloaded machine.

**A shorter lease when all is calm.** The shortest lease went from 400 to 350 ms, and the election timeout stayed at 300. Over 20 simulated kills, the longest wait of a payment went from 423 to 373 ms.
The cost is that a tenure is suspended after a stall of 250 ms, and not 300.

## Load

Balancing used an average of 3 s, and allowed only for the noise of counting. Stalls and batches make far more. The average now lengthens, up to a minute, while a short one stays within 15% of it, or within its own measured jitter. A real change starts it again, and is followed as soon as before.

| Not built | Why |
|---|---|
| A long average always | A hot key must be answered within seconds |
| A wider tolerance on noisy hosts | The cluster would stay uneven for good, though a longer look tells noise from load |

**The cost.** Noise used to cut ranges finer by chance. With one node of four times the size, each of fifteen in turn, the toy cluster ended 18 to 22% from even, and with the long average 18 to 25%.
Bytes now hold load back only from 11% and not 10, and all fifteen end at 18%. That is partly luck: one build on the way had two at 22%. A finer tolerance for nodes that are far short of load did no better, and once split 107 ranges.

The three changes were not run singly on real nodes. The rows of causes above show roughly what each did, but one lease that moves makes balancing move others.

## Bytes

Uneven bytes cost nothing until a disk fills. Each cell now counts as having a tenth of the smallest disk besides, so a gap must exceed a hundredth of that disk. While nodes join or leave, bytes are still held even, since the data is moving anyway.
The table has forty toy nodes and about 220 ranges, under the standard mix with its history growing. It counts all changes in five minutes after the first.

| | Seeds | Changes |
|---|---|---|
| Bytes held within 10% | 5 | 396 to 424 |
| Weighed against disks of 1 TiB | 5 | 0 to 13 |
| **And cells at rest may differ by 9% in load, not 6** | 10 | 0 or 1 |

## Disks that fill

Ranges leave a disk with under a fifth to spare, for disks that would then have five points more. Balancing stops bringing ranges from a quarter on, so the two do not undo each other.
Every test is relative, since a lab's nodes share one disk. My first version judged a target before it had the range, and one large range then took a small disk from over a quarter free to a tenth.
Space comes back only with compaction, so a node may shed more than it needs to. That was not measured.

## A lease goes back

A lease that moved unasked rested for 5 s, so balancing refilled its node with other leases, and cooled those too. Now it is counted for its old node meanwhile, and goes back if that evens the load.
In the toy, a node that is unfit for 1 to 3 s gets its six or seven leases back, but for one that is too light to matter, and no other moves.

## A new cluster

| Forty toy nodes | Replicas moved | With splits waiting for the moves, up to three ranges a cell |
|---|---|---|
| An operator cuts 120 ranges | 519 | **75**, and the cuts take 5 s and not 0.3 |
| Load arrives, and makes 270 | 495 | 428 to 445, and a few nodes bear all the load for several seconds |

So only ordered splits wait. [A patch](patches/load-splits-wait.patch) has the other. Forty real nodes on one overloaded machine took 386 snapshots to set up 200,000 accounts, against 688 before, in one run each.
That is far less gain than the toy's. I suppose that the moves outlasted the splits' wait of 5 s.

## On busy hosts

Forty separate machines lost a core each to their hosts, and a few lost four at any time. Nodes really were slow in turn, at times over ten a minute. At 600,000 transfers a second, 12 to 25 leases moved each second, two thirds of them for load.
The merchant's lease hopped round its cell, and each hop cost seconds of refusals. Both cures were tuned in the toy. With them, [forty machines](forty-again.md) moved about two leases a second or fewer at that rate.

**The merchant stays.** Its lease no longer moves for load, except to a larger node or with its range to another cell. It stays 15 s on a node that seems slow, since taking it may be the cause.
Where each new leaseholder is held up for 4 s, it moved 60 times in a minute, and now moves once.

**The tolerance widens** by some multiple of the fraction of nodes that are slow or on probation. With another node slow every 5 s, for five minutes:

| Multiple | Leases moved from slow nodes | For load | Ranges that changed cells |
|---|---|---|---|
| 0 | 538 | 482 | 3 |
| 1 | 516 | 403 | 0 |
| **2** | 522 | 330 | 0 |
| 4 | 628 | 13, so nodes that had recovered stayed idle | 0 |

## What is left

- **Nodes that are slow in turn** still move all their leases twice. Whether that gains anything at a p99 of 200 ms was not measured.
- **Refusals look like a change of load.** Reports do not count them.
- **Balance is sought however idle the nodes are.** Reports do not say how busy a node's thread is.
- **A new directory leader** knows no background of stalls, nor that nodes were joining.
