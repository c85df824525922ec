# Long turns near the top rate, and a light cycle that stayed out

**Decision.** A node whose thread stays full, even at one turn in a slot, takes one turn in 3 ms and proposes in every other. It begins its followers' sync before it runs its tenures. A node has a thread for tenures for every two cores beyond its first.

**Status.** In use, in `node/src/cadence.rs` and `node/src/node/turn.rs`. The goal for a light load, of 1.5 cores at 5,000 transfers a second, is missed: five nodes take 2.2 to 2.3.

**Prior art.** Group commit with a longer timer under a heavier load.

## The problem

At 500,000 transfers a second the node's thread was 86% busy, and the commit p99 was 50 to 64 ms. A turn then takes most of its slot, so its frames miss the next, and each hop takes 3 ms in any case. Half as many turns should cost no hop anything.

## What was measured

Five nodes and the generator had a quiet machine of 32 cores, with the standard mix on 5 million accounts and a build without LTO. [A patch](patches/timetables.patch) changed the settings between runs on one lab.
**Each row is one run of 12 s.** Nothing failed, and every run was verified. In these runs a strained node took long turns at once, and kept them until its turns took under 40% of the time.

| Offered/s | Timetable | Commit p50, p99 in ms | Read p50, p99 | CPU, µs | The node's thread: µs; busy |
|---|---|---|---|---|---|
| 500,000 | As before: turns every 1.5 ms, proposals every 4.5 | 24.8, 63.6; 26.4, 50.5 | 15, 71; 17, 61 | 32.2; 34.3 | 8.0, 8.2; 86%, 88% |
| | Turns every 3 ms, proposals every 6, and the early sync | 33.9, 47.2 | 20, 69 | 29.6 | 5.9; 61% |
| | The same with no early sync | 35.0, 48.7 | 20, 72 | 30.1 | 6.0 |
| | With it, and proposals in every turn | 35.3, 56.5 | 21, 73 | 31.7 | 6.1 |
| | Turns and proposals every 4.5 ms | 37.4, 53.8 | 23, 83 | 28.4 | 6.2; 66% |
| | **Every 3 ms and 6, with three threads for tenures and not two** | 32.2, 46.0 | 19, 68 | 30.4 | 5.8; 60% |
| 650,000 | Every 3 ms and 6, with two threads | 53.9, 126.5 | 41, 134 | 27.8 | 4.6; 63% |
| 350,000 | The same | 24.1, 35.6 | 14, 54 | 34.9 | 8.1; 71% |
| 200,000 | As before | 14.1, 18.5 | 7.2, 28 | 56.3 | 16.5; 69% |
| | Long turns whenever strained | 16.5, 25.6 | 9.8, 39 | 48.0 | 13.5; 65% |
| 100,000, on 640 ranges | As before | 26.9, 40.5 | | 106 | 44.5; 93% |
| | Long turns | 38.6, 53.5 | | 92 | 37.4; 76% |

The second run as before, and the one with proposals in every turn, each had 1.3 to 1.5 µs of compaction.

- **Long turns take about 2.6 µs off a transfer, and a quarter off the node's thread. They cost the median 8 ms,** probably because a batch now mostly ends after its turn has, and waits for the next.
- The early sync's gain, of about 1 ms, is within what two runs differ by.
- The busiest of two threads for tenures was 65% busy at 500,000, and 92% at 650,000. With three it was 41% at 500,000.
- **At 200,000 a second they were a loss.** Nodes are strained there for moments, and then kept their long turns. So long turns are now a second level, which takes 300 ms of strain at the first, and ends at half of the time. Those thresholds were chosen from the table, and no run here had them.

## The simulator

It never entered the first level of strain, since its turns took no time. A machine now has a `turn_time`, from the reading of the clock until the output, in which inputs arrive and a pause can fall. A third of the seeds give one to some nodes,
but only those with enough traffic become strained: 2 of the first 100 reached long turns. `long_turns.rs` stages a blackout and a pause amid long turns.

## A light cycle

Under a light load, packets, syncs and wake-ups are most of the cost. So I had the turn that takes the followers' entries send nothing, and the next come as soon as those were synced. That makes two rounds of packets and one sync in about 4 ms, and not in 3.
At 5,000 a second, in runs of 8 s:

| Slots, ms | Cores | Commit p50, p99 | In the simulator: the slowest bystander of `crowds.rs`, whose limit is 20 ms; the p99 of contended reads |
|---|---|---|---|
| **As it is: 1.5, 1.5** | 2.3, 2.2 | 11.6, 17.7 | 17 to 18; 24 to 25 |
| 1.4, 1.05, 1.4 | 2.2, 2.1 | 12.1, 19.7 | 17 to 18; 28 to 29 |
| 1.5, 1.0, 1.5 | 1.9 | 12.4, 19.8 | 19 to 20, and two scenarios fail; 29 to 31 |
| 1.55, 1.15, 1.55 | 1.8 | 12.6, 19.6 | |

Flushes add up to 0.25 cores by chance. Every cycle loses the median of 12 ms, and none comes near 1.5 cores, so it stayed out. The thread for frames fell from 145 µs a transfer to 117, but the node's thread did not fall at all, since it takes three turns where it took two.

## The hand-overs

A commit still passes between threads 12 times, and a strong read 6. None of these was built:

| Cut | Why not |
|---|---|
| The thread for frames answers leader checks, and the log's thread sends acknowledgements | Each saves two hand-overs, or one, and the wait for a turn. But those messages now ride on frames that leave anyway, and would each need a packet |
| The node's thread reads and writes the sockets | Under a light load the threads share a core, where a hand-over is only a context switch. Under a heavy one it puts system calls on the serial thread |

The read p99 at 200,000 a second, which had missed 35 ms, was 28 in the run above. By then a read no longer waited for the entry that settles a decided intent.

## Wrong guesses

- That long turns would leave the median as it was. I counted the hops, and not the three visits to a tenure.
- That the light cycle would save a quarter of the CPU.
- That one level of strain would do.
