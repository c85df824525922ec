# Spending commit wait on larger batches

**Decision.** Busy nodes propose at the same moments by their clocks, and share one sync among all leaders' entries. While commits are still durable in about 2ε, a node also takes only one turn in each 1.5 ms time slot. A quiet node does everything at once.

**Status.** The slots are in use. [One rule](one-rule-for-batching.md) has replaced the modes that decided when to use them.

**Prior art.** Helland et al., "Group Commit Timers and High Volume Transaction Systems" (1987). Time slots on a common clock, as in time-division multiplexing.

Later, a heavy load came to use slots even without slack. See [tenure-threads.md](tenure-threads.md).

## The problem

Five nodes used 6 to 7 cores at 5,000 transfers a second, and 2 cores at 100. Each node's threads were woken about 17,000
times a second. Half of the time was in the kernel, and a fifth of all samples in `finish_task_switch`: on these virtual machines a
wake-up is dear. Meanwhile each commit sat for some 3 ms in commit wait, already durable.

All figures here are from five nodes and the generator on 12 cores, with 50,000 to 200,000 accounts, in runs of 3 to 6 s. Builds kept
the machine's other 20 cores and its disk busy (load average 18 to 90). So they are rough, and the tails say little.

## What was tried

A build with fixed intervals, one run of each, at 5,000 a second:

| Turns; sends; proposals; syncs, in ms | On a common clock | Cores | Commit p50 | Read p50 |
|---|---|---|---|---|
| As before: 0.25; at once; 1.5; at once | | 6.3 | 10.3 | 1.7 |
| 1; 1; 3; 2 | No | 4.4 | 13.1 | 2.1 |
| 1.5; 1.5; 3; 3 | No | 4.0 | 15.7 | 2.5 |
| **1.5; 1.5; 3; 3** | **Yes** | 3.6 | 13.1 | 2.5 |
| 0.75; 1.5; 3; 3 | Yes | 4.3 | 12.6 | 2.5 |
| 0.75; 0.75; 3; 3 | Yes | 4.4 | 12.0 | 2.0 |
| 0.5; 0.5; 3; 3, and two threads for calls | Yes | 4.6 | 10.7 | 1.6 |
| 1.5; 1.5; 3; 3, and one thread for calls | Yes | 3.3 | 12.5 | 2.4 |

The common clock saved 2.6 ms and a tenth of the CPU, since a frame that leaves as one slot begins is there for the next. A
[common timetable](packets.md#what-failed-or-was-not-built) had failed in a large cluster, where the connections that it planned were too tight.

That build also proposed at the start of a turn, so a prepare that had just arrived missed the moment. The node now proposes after the turn's work.

## What was chosen

`node/src/cadence.rs` has the rules. The slot is fixed, because nodes must agree on it without talking. Whether to use it is measured: the
node judges its sampled commits against the clock's real ε.

| 5,000 a second, alternately | Cores | Commit p50 | Read p50 |
|---|---|---|---|
| 71188b4 | 6.0, 6.3, 6.9 | 10.9, 11.1, 10.5 | 1.9, 1.9, 1.8 |
| With the cadence, and the paged engine | 5.6, 5.2, 4.4 | 11.9, 12.0, 11.9 | 2.1, 2.3, 2.2 |
| The same at ε = 8 ms, where there is always slack (one run) | 3.7 | 18.8 | 2.4 |

At ε = 4 ms the nodes kept finding and losing their slack. The look-up of a transfer's id then went to another thread, which cost a whole slot. That
trip has since been removed, and these runs were not repeated. At 1,875 a second, which is the design load for each node, there was slack throughout: 3.0
cores and 12.0 ms, against 5.6 and 10.5 in an earlier run of 71188b4. At 100 a second nothing is paced, and the p50 was 9.1 ms.

It costs whoever waits for another transaction, since commit wait does not hide that. In `tally-sim traffic`, for 500 ms with a crowd of 200, before
a node was made readier to join its peers' slots:

| p50 / p99, ms | Transfers of that shape, before | After | Reads before | After |
|---|---|---|---|---|
| `hot-payer`, 8,000 a second | 10 / 13 | 12 / 15 | 16 / 22 | 17 / 22 |
| `hovering`, 8,000 | 17 / 49 | 20 / 46 | 13 / 20 | 13 / 19 |
| `ping-pong`, 8,000 | 24 / 96 | 33 / 92 | 12 / 19 | 12 / 19 |
| `knot`, 4,000 | 96 / 325 | 92 / 300 | 13 / 25 | 13 / 25 |
| `wide`, 10,000 | 15 / 46 | 14 / 46 | 14 / 21 | 14 / 21 |

A program that makes one read after another on a busy cluster gets at most one answer in each slot.

## What failed

- **A slot of 0.5 ms for nodes with no slack.** On top of `send_every` it made two waits of one, and the slowest read under `wide` went from 23 ms to 40. Such nodes now take turns at once.
- **Judging by the median commit.** Half of a hostile load can be slow with the median none the wiser. The slowest read under `wide` was over 30 ms at four of seven rates, where it had been at one.
- **Direct I/O for the log.** A write and sync took 310 to 350 µs of CPU with `O_DIRECT`, with `O_DSYNC` too, or with neither.
- **Waking the clients' runtime through a pipe,** so that tokio would not wake a second worker. I expected 670 fewer wake-ups a second and got 190, with no gain in CPU that I could measure.
- **Letting a crowded client's calls gather for 400 µs.** The threads for calls took 1.5 cores either way for 25,000 a second through the streaming call, and 5.2 to 5.4 for 50,000 HTTP reads.

## Profile-guided optimisation

`make build-pgo` is kept, and has since been run from end to end, with SQL. At 70,000 a second, in three alternating pairs built without SQL, CPU for each transfer fell from 115, 114 and 114 µs to 110, 111 and 108. The nodes' own
threads, which bound the rate, fell from 2.41, 2.43 and 2.37 cores to 2.27, 2.21 and 2.22.

## Two nodes in each zone

At 60,000 a second, one run each, ten nodes took the busiest node's thread from 0.49 of a core to 0.31, and CPU for each transfer from 131 µs to 164.
They overloaded the 12 cores, with a p50 of 177 ms against 19. So this does not say what they would do on 32.

## What is left

In slots throughout, the 3.7 cores were: the nodes' threads 0.95, frames 0.88, the log 0.73, calls 0.69, look-ups 0.29 and the engine 0.1. These were not built:

- **A single-threaded runtime for each group of clients' connections.** One thread for calls saved about 0.2 cores above.
- **Letting an entry that only settles intents wait for the next.** On paper it saves a tenth of the entries.
- **The log without LZ4,** which was 4% of all CPU at 70,000 a second. It would cost disk bandwidth, which is scarcer.
- **Encoding frames and replies without measuring them first.** Measuring and encoding together were under 1% of all CPU.

About a third of the frames thread's wake-ups are for the lab's simulated delay between zones, which a real cluster does not have.
