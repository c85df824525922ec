# Where the time goes: the second table

This follows [the first](where-the-time-goes.md). It is again five nodes and the generator on one virtual machine with 32 AMD EPYC cores and one disk, and nothing ran on separate machines.

**81ba9f6e held 300,000 transfers a second for 100 million transfers, at a commit p99 of 26 ms.** At 400,000, two runs of a minute kept within 50 ms, and the third had 51. The aim of 500,000 is missed.

## Against 2fc6029d

Both were built in release without SQL, and ran alternately, 2fc6029d first. Each round had new labs, a seed of its own, and 5 million accounts in 67 or 68 ranges. Each rate had 5 s of warm-up and 60 s of the standard mix.
Each commit used its own generator, with [240,000 requests a second for each sender](the-generators-tail.md). No request failed, and every run was verified.

    benchmarks/trial/one_machine.py --seed N standard:150000 --flags="--threads 4"    # 2fc6029d
    benchmarks/trial/one_machine.py --seed N standard:400000,200000
    benchmarks/trial/one_machine.py --seed N long:300000

| Commit | Offered/s | Commit p50, ms | Commit p99, ms | Read p50; p99, ms | CPU for a transfer, µs | Bytes on a replica | Steal, cores |
|---|---|---|---|---|---|---|---|
| 2fc6029d | 150,000 | 15.0, 14.6, 14.7 | 23.8, 24.8, 23.0 | 7.2 to 7.5; 40 to 42 | 86.7, 81.0, 80.2 | 673, 663, 647 | 0.07, 0.02, 0.03 |
| 81ba9f6e | 200,000, after 400,000 in rounds 2 and 3 | 14.5, 14.4 | 19.2, 19.2 | 7.4; 37 | 57.8, 56.4 | 229, 225 | 0.02, 0.04 |
| | **300,000, once, for 334 s** | 18.9 | 25.8 | 9.8; 51 | 44.4 | 208 | 0.03 |
| | 400,000 | 23.8, 22.3, 27.0 | 41.4, 34.7, **51.1** | 12 to 16; 61 to 81 | 39.8, 39.9, 39.4 | 201, 200, 200 | 0.44, 0.07, 0.95 |
| | 450,000, after 400,000 in round 1 | 30.7 | 63.8 | 19.7; 92 | 38.5 | 206 | 0.59 |

- **No rate of 81ba9f6e has three runs within 50 ms.** 400,000 missed once, and the lower rates ran once or twice. 350,000 was not tried.
- **2fc6029d's own limit was not found.** It ran only at 150,000, where it did better than in any earlier run. CPU for a transfer falls as the rate rises, so the rows do not compare at one rate.
- **Worse:** a node holds 2.8 to 3.0 GiB and not 2.3, though at a higher rate. The longest audit takes 1.3 to 1.9 s and not 0.5 to 0.7.
- In the long run one second had a p99 of 100 ms, for no known cause, and no other was over 39. No lease or replica moved.

| Threads: µs for a transfer; the busiest one's share of a core | 2fc6029d, 150,000 | 81ba9f6e, 300,000 | 81ba9f6e, 400,000 |
|---|---|---|---|
| The node's | 22.5; 70% | 11.8; 74% | 10.1; 85% |
| Tenures | 7.2; 13% | 7.8; 35% | 7.6; 46% |
| Sessions | 12.5; 39% | 8.4; 52% | 7.3; 61% |
| Frames | 11.8; 36% | 4.8; 34% | 3.6; 29% |
| The engine's writer | 4.7 | 3.8 | 4.2 |
| Flushes, compactions and RocksDB's own | 12.8 | 5.1 | 4.8 |
| The log and its syncs | 8.1 | 1.3 | 1.0 |
| Look-ups; audits | 3.2; 2.4 | 0.6; 0.6 | 0.4; 0.5 |
| The generator, in cores | 2.7 | 4.8 | 6.1 |

**What limits it now is the node's thread.** It is 85 to 87% busy from 400,000 on, and its turns lengthen, so `replication` grows from 15 ms at 300,000 to 19 and then 24. The disk writes half of what it can.

## Each change by itself

Each was applied alone to e2c73d36, and built without LTO. They ran in rotation at 200,000 a second, for 18 s after 5, with under 0.6 cores of steal.

| | Commit p99, ms | CPU, µs | Bytes | Where |
|---|---|---|---|---|
| e2c73d36 | 909, 517, 210 | 76.5, 74.7, 75.1 | 669, 667, 688 | |
| A log of our own | 32, 33, 35 | 64.5, 63.7, 67.6 | 342, 333, 346 | The log's threads, from 8.1 µs to 2.7 |
| Raft's steady state past raft-rs | 147, 247, 123 | 74.8, 75.5, 71.6 | 663, 675, 684 | The node's thread, from 19.9 to 18.9 |
| Parcels and packed replies | 509, 125, 127 | 75.5, 75.4, 74.9 | 575, 638, 667 | Sessions, from 11.2 to 9.4; the total did not move |
| Changes implied by locks | 502, 242 | 68.9, 72.3 | 435, 437 | Tenures, from 8.9 to 7.6; the engine's writer rose from 5.3 to 6.8 |

The p99s over 100 ms came only with the old log, and hit reads as much as commits. Their cause was not found. **The engine's changes were not timed alone.** With the new log alone, 400,000 a second refused 8% in one run, with 443 bytes and 11.5 µs of flushes and compactions. With all of 1ea4ec2e it refused none, with 200 bytes and 3.8 µs.
In single runs, one turn in a slot took 450,000 a second from 39.0 µs to 37.3, for 1.3 ms more at the median, and writing flushes at a third of the pace gained nothing.

## Where `replication` went

Probes in b775d714 traced entries and transfers for 3 s, at 150,000 a second. The stage took 12 ms on that quiet host.

| Mean ms | |
|---|---|
| The prepare reaches the other range's tenure | 2.0 |
| It waits for the next proposal | About 1.2 |
| A follower has the entry | 1.9 |
| It has synced, and answers | 2.3 |
| The leader has the second answer, and commits | 2.5 |
| The vote is counted | 2.2 |

A hop between zones is 1 ms, and the disk takes 0.5 ms for a direct write among ten writers (`benchmarks/disk.py`). **The rest is waiting for turns,** which came every 0.9 ms. The disk did about 20,000 durable writes a second of any size up to 64 KiB, and 2.2 GB/s over old blocks. Under a lab it stalled near 780 MB/s.

## The other rows

Each is one run of 6 to 25 s, so none of them counts as a gain. None was run on 81ba9f6e. The later builds had no LTO, and fewer senders than today's.

| | Earlier | 1ea4ec2e |
|---|---|---|
| 640 ranges at 100,000/s | 2fc6029d: 128 µs, p99 186 ms | With two changes to Raft: 119 µs, p99 64 ms. The node's thread is full in both |
| One payer at 150,000/s, from a cold start | | p99 47 ms |
| One payee | | 312,000/s at most; p99 86 ms at 300,000 |
| The hostile mix at 37,500/s | | p99 102 ms |
| Look-ups' CPU for a transfer between cold rows, of 20 million | 2fc6029d: 37.5 µs | 7.2, and 8.9 more for preloading |
| ε = 250 ms at 200,000/s | 2fc6029d: p99 582 ms, none refused | |
| Ten nodes at 150,000/s | b775d714: 133 µs directly, 120 with relays; the node's thread, frames and sessions took 70 and 69 | |
| 25 nodes at 50,000/s, a coordinator frozen | b775d714: no transfer failed, so this rate does not stage the fault | |

The rows `quiet` and `stream` have not been run. [holding-still.md](holding-still.md) has forty nodes.
