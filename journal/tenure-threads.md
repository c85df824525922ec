# Sharing a node's work among threads

**Decision.** Keep one node, with one loop, one log and one engine. Queue each input at its tenure, and in each turn run the tenures' queues as independent
batches, on up to three more threads.

**Status.** The batches are in use. [lent-tenures.md](lent-tenures.md) has replaced the join.

**Prior art.** Fork-join with work stealing (Blumofe and Leiserson, "Scheduling Multithreaded Computations by Work Stealing", 1999). Partitioned
single-threaded execution, as in H-Store, with the range as the partition.

## The problem

At 200,000 transfers a second of the standard mix, the five nodes' threads were 87 to 96% busy. Whenever one fell a tenth behind, its reads queued for up to a second
and were refused. Reads suffered first because admission gives each lane an equal share of a turn, though there are nearly five reads to a commit, and because a read is so cheap
that holding it back relieves nothing.

The profile was flat, and no line had over 3.4% of the thread. But it split well by owner:

| Part of the node's thread | Share |
|---|---|
| Inside tenures: rows, the coordinator, prefetching, the filter of records | about 57% |
| Raft, applying entries, and proposing | 12% |
| The router, and carrying out effects and replies | 15% |
| Admission, and finding ranges | 8% |
| Waking other threads | 3% |

All figures here are from five nodes and the generator on a 32-core machine that ran nothing else, with 5 million accounts. Each table is from one machine, and a row is one run of
10 to 45 s. Every answer of the generator's runs was checked. The builds under "The options" kept frame pointers, for the profiler.

## The options

**Two nodes in each zone** needs no code.

| | Offered/s | Commit p50, p99 | Reads' p99 | Refused | CPU for a transfer |
|---|---|---|---|---|---|
| Five nodes | 200,000 | 21, 203 ms | 901 ms | 7% of reads | 82 µs |
| Ten nodes | 200,000 | 20, 41 ms | 54 ms | none | 104 µs |
| Ten nodes | 250,000 | 24, 55 ms | 71 ms | none | 82 µs |

It works, but each node has nine peers and a log of its own, so frames and syncs carry less. It also asks the operator to run twice as many nodes.

**Longer turns** make the other threads cheaper, and do nothing for the one that is full. On a noisier machine, at 200,000 a second:

| | Commit p99 | Reads refused | CPU | The node's thread |
|---|---|---|---|---|
| As it was | 138, 69, 100 ms | 1.1, 0, 3.3% | 71, 68, 71 µs | 22.6, 22.2, 23.2 µs |
| Turns of at least 1 ms | 86 | 2.9% | 73 | 21.8 |
| One turn in each slot of 1.5 ms | 90 | 1.4% | 62 | 21.9 |
| The same, proposing every 4.5 ms | 79 | 4.4% | 60 | 20.8 |

**Shards,** each a whole node's loop with some of the ranges, were not built. They would share the log, the engine and the connections, and so save what ten nodes waste. But
heartbeats, the clock's quarantine, rejoining, splits and merges all take for granted that one loop sees all of a node's replicas.

**Fork-join over tenures** was built. A tenure was already a state machine that touches nothing outside itself but the timestamp allocator.

| At 200,000 a second | Commit p50, p99 | Reads' p99 | Reads refused | CPU |
|---|---|---|---|---|
| Before | 24, 268; 16, 157 ms | 501; 893 ms | 4; 18% | 76; 72 µs |
| Batches, all on the node's thread | 14, 36 | 742 | 0.6% | 78 |
| One more thread | 13, 20 | 31 | none | 82 |
| Two | 14, 22; 13, 20 | 34; 32 | none | 89; 88 |
| Two, dealt by size and not by range | 14, 21 | 34 | none | 92, of which 7 for a compaction |
| Three | 14, 22 | 34 | none | 88 |
| Two, and turns of at least 0.75 ms | 16, 23 | 38 | none | 79 |
| **Two, and one turn in each slot** (spinning at the join) | 19, 25 | 41 | none | 67 |
| *250,000 a second:* two, turns of 0.75 ms, and one thread for calls | 18, 31 | 47 | none | 66 |

Those runs shared any turn with 96 inputs. A node that is no longer full takes shorter turns, and spends what it gained on waking threads. So the threshold is now 192, and a
node that takes over 64,000 commits and prepares a second works in [time slots](cadence.md) whether or not commit wait hides them. That was [later undone](one-rule-for-batching.md), for its latency.

## What it gave, and what it cost

One run of 10 s each, in this order, on one machine. "Before" is the commit just before the batches. p50 and p99 are of commits, in ms.

| | Before: p50, p99; reads' p99; CPU | After |
|---|---|---|
| Standard, 160,000 | 14, 58; 430; 93 µs | 14, 20; 31; 91 µs |
| Standard, 200,000 | 15, 62; 863, with 3% refused; 75 | 19, 24; 40; 67 |
| Transfers alone, 200,000 | 13, 55; 59 | 20, 28; 52 |
| Standard, 100,000, during a compaction | 12, 20; 28; 139 | **17, 30**; 44; 145 |
| Hostile, 37,500 | 13, 171; 173; 429 | 13, 88; 59; 396 |
| Standard, 100 a second | 8.7, 9.3 | 8.7, 9.3 |
| Standard, 200,000, after the hostile mix | | 20, 29; 44; 78 |
| Standard, 300,000 | | 26, 41; 67; 57 |
| A node killed at 75,000: the worst second's p99 | 446 | 428 |
| One account debited, 150,000 | | **60, 1,021, and only 114,000 a second** |

Nothing was refused after the change, except in the last row. That row had two causes:

- **Slots make a bulkhead narrower.** One account may have 2,048 commits under way at a node, which at 19 ms is 110,000 a second. A node now leaves a heavy load's slots while any commit waits at a bulkhead.
- **The payer's records were never split,** so one node coordinated everything. Placement took them for keys written in order, because their left neighbour had been busy and had cooled. That neighbour had only been
  busy with opening the accounts. The rule now applies only to the two halves of one split.

The row at 100,000 may have been a busy host, or nodes staying in slots, so they now leave slots at 56,000 writes a second and not 48,000. With those three changes, on another machine:

| | p50, p99 | CPU |
|---|---|---|
| One account debited, 150,000, first load after the set-up | 48, 767; each second's p99 from the 7th on was 23 to 53 | 63 µs |
| The same, again; at 200,000 | 20, 25; 20, 26 | 51; 61 |
| One account credited, 150,000 | 13, 19 | 48 |
| Standard, 100,000; 200,000; 100,000 again | 12, 17; 19, 25; 12, 17 | 114; 69; 100 |
| Transfers alone, 200,000 | 19, 24 | 46 |
| One read over HTTP, from `wrk`, at about 320,000 a second | | 50, 52, 49, 46 |

Nothing was refused in those runs. No run here was longer than 45 s, and none had profile-guided optimisation.

## Why it is safe

- **A queued input has had no effect,** so queueing is only a longer delay on the network. If the tenure ends or is suspended first, its calls are dispatched again, and find the range's
  new shape or wait for a leaseholder. Answers stay with a suspended tenure and are dropped with one that ends, as before. The queue is part of the tenure, so no input can reach
  a tenure with other bounds.
- **The lease is checked when the batch begins,** against a reading of the clock that was taken after all its inputs arrived. Each step counts as done at that reading, however long it
  takes, which has always been the rule for a process that is paused.
- **That reading can be lower than the one at which a call was queued,** since ε can shrink. A call whose timestamp is then ahead of the clock is dispatched again, and waits.
- **Timestamps stay unique.** The allocator is behind a lock. Nothing needs them to rise from one range to another: each is above the clock's `latest` and its own row's floor.
- **The filter of records is asked after the id is open,** as the engine was. A tenure forgets a record only once the engine has it, and never during a batch.
- **A lent tenure cannot be used,** because it has been moved out of its replica, and asking for it panics. Every batch is back before the turn goes on.

So any run on threads equals some serial order of the same steps. The simulator runs a turn's batches in a random order, and gives them back in another (`sim/src/executor.rs`).
It does not interleave two batches' steps, which could change only which free timestamp each gets.

1,500 seeds passed, and 70 of them held inputs for a suspended tenure. None queued a call that was then ahead of the clock, so a test of the tenure covers that.

Any change to the order of a turn gives the simulator's fixed scenarios other runs, and two that are near their edge failed once on the way. `a_chain`, in `broken_links.rs`, is over its 50 ms for 2 of 24 seeds
of the world, with these batches or without them. The planted `SafeTimePassesOpenCommits` was caught by 3 of its 200 seeds with them, and by 5 without. Both have since been put right: see [lucky-scenarios.md](lucky-scenarios.md).

## Wrong guesses

- **That cold caches made the tail of reads.** Nodes that had gained no lease had it too, and it went with the second thread, though caches are as cold as before.
- **That many small savings would do.** Asking the filters about 16 ids at once took that work from 3.6% of the thread to 3.2%, in profiles on different machines.
- **That the first seconds of a hot payer were a stall.** A payer's records begin in one range, so one tenure coordinates all its transfers until placement has split them and moved the parts. That takes
  some seconds, in which 150,000 a second is more than one tenure can do. More threads do not help one tenure, so that spike remains.

## Not tried

- **Running Raft's steps in the batches.** They write to the log batch and the outbox that all ranges share.
- **Keeping cached rows across a split,** rows of 64 bytes, and the log without LZ4, which is half of the log's thread but only 3 µs.
- **A runtime for each connection.** One thread for calls took 11 µs for a transfer where three took 14, but HTTP needs several.
