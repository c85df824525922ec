# Reads as lists, a thread for sessions, and threads that never yield

**Decision.** Strong reads and their answers pass the node's thread as lists, which it does not open. A routing client's connection moves to a runtime that has one thread. A thread that waits for
the node sleeps at once, and does not yield first.

**Status.** In use. With these changes and others of the same days, five nodes hold 350,000 transfers a second at a p99 of 33 ms **if their data is in memory.** On one shared disk they do not:
see [long-runs.md](long-runs.md#it-is-the-disk). A transfer takes 54 µs, which misses the goal of 45.

**Prior art.** Vectorised execution, in which a decision is made once for each batch. A reactor for each thread, as in Seastar.

## The problem

The cluster held 200,000 a second within 50 ms. At 350,000 the median commit took 51 to 69 ms. The node's thread was over 80% busy at both rates, and it touched each of the 14 reads that come with 3 transfers, twice.

## How it was measured

*Shared* means three nodes and the generator on 16 cores, while builds ran on the other 16. Each node then has about the load that it would have among five at 330,000 a second. Those runs had a million accounts, no audits,
no LTO, and lasted 6 or 8 s. **Each row is one run,** and builds sometimes strayed onto the 16 cores, so trust the CPU more than the tail.
*Quiet* means five nodes on 32 cores that ran nothing else, with 5 million accounts. Every answer was verified. CPU is in µs for a transfer with its reads.

| Shared | Offered/s | Commit p50, p99 | Read p50 | The node's thread | Sessions | Tenures' threads waited for a core |
|---|---|---|---|---|---|---|
| Before | 180,000 | 17.9, 51 | 13.7 | 14.5 | 8.9 | 23 to 39% of the time |
| Lists | 200,000 | 21.5, 84 | 18.8 | 12.9 | 8.6 | 44 to 51% |
| And no yielding by the tenures' threads, the node's or the log's; records forgotten one by one | 200,000 | 16.0, 31 | 9.8 | 13.2 | 9.9 | 12 to 20% |
| **And one thread for sessions,** in place of three | 200,000 | 15.4, 27 | 9.3 | 13.3 | 7.4 | 11 to 17% |

The first two rows differ in rate, and the node's thread was 86% busy in both. So **the lists' own gain was not shown.** In the profile, reads have left that thread, which spends the time on tenures.

## Lists of reads

A session's thread finds each strong read's range, by a copy of the node's layout, and adds the read to a list that all sessions share. A tenure's thread sorts its answers by the log entry that they wait for.
The task that delivers replies sorts them by client. In between, the node decides once for each list: admission, the leader check, the ceiling, the entry and commit wait.

| Option | Why not |
|---|---|
| A list for each message and range | A message has about 44 calls for 13 ranges, so a list would have three |
| Commit wait on another thread | That thread would need the clock's quarantine too. For a list, the wait is one comparison |
| Lists that admission control does not count | A flood of reads would lengthen every batch, and nothing would be refused |
| Taking a list apart when it must queue | The node would be slowest just when it was behind |
| Commits in lists too | Each needs a permit at its accounts' bulkheads. Those are 7% of the node's thread, and no other part of a commit's way is over 3% |

None of those was built. The lists are safe because the node still makes every decision:

- **A list names the layout that sorted it.** If the node has another by then, each read is dispatched afresh.
- **A list of answers carries the highest of its timestamps.** If that has not passed, by the node's clock at the moment of release, each answer goes through commit wait by itself.
- **A suspended leader answers nothing,** since a list waits for a round of leader checks that began after the node took it.

Large rows and repeats go singly. Relayed reads did too, [until they came in parcels](packed-calls.md). The simulator sorts with the real code, by a layout that is a turn old. `call_lists.rs` stages a split, which fails if the layout is not checked,
and a handover, which fails if an ending tenure drops its lists. If lists skip the leader check, three tests of suspended leaders in `reads_and_clocks.rs` fail.

## Yielding

A trace of the scheduler showed threads that were runnable for up to 11 ms while a quarter of the cores were idle. The tenures' threads waited longest, and the log's thread often.

Before it sleeps, a receiver on a crossbeam channel calls `sched_yield` several times, and so does a contended lock of `parking_lot`. If another thread is runnable on that core, the yielder now waits behind it.
It is not asleep, so the next message does not wake it, and a wake-up is when Linux looks for an idle core. That explanation fits the third row, but I did not trace the yields themselves.
The queues are now a mutex and a condition variable from the standard library.

The same build stopped forgetting thousands of records at each sweep, which was up to 2.5% of the node's thread, in one piece. A tenure forgets one old record for each new one. The two changes were not timed apart.
Sweeps later came to visit intents in the order of memory, which was not timed. Under a backlog those visits had been 7% of the node's thread.

## A thread for sessions

On tokio's pool, each message woke two or three threads: 6,900 context switches a second on each node, against 2,600 with one thread. But HTTP needs the pool, and one gRPC connection may carry more unary calls than one thread can serve.
A second port would have had to be configured everywhere. So a connection moves when it opens a session, after its token has been checked. A node has one such thread for every six cores.

The last row above was measured with a pool of one thread. With the move, at 210,000 a second, sessions took 7.1 µs. A third of that is the kernel's, and the rest is flat.

## How long a turn should be

These alternated within one run, every 3 s. "Foreground" leaves out the storage engine. The quiet run was at 200,000 a second, and the shared one at 210,000.

| | Quiet: p50; foreground CPU | Shared |
|---|---|---|
| A turn whenever a batch has gathered | 14.9; 61.7 | 16.4; 33.0 |
| Every 0.5 ms, by the clock | 18.5, during a flush; 57.4 | |
| **Every 0.75 ms,** which was half a slot | 15.8; 55.3 | 16.8; 32.3 |
| The same, with replies in every other turn | 19.3, during a flush; 51.9 | |
| At least 1.5 ms apart | | 20.2; 29.3 |

## What gained nothing

| Tried | Result |
|---|---|
| The node's thread never runs a batch, nor waits for one | It fell from 78% busy to 56%, but the median rose from 15.3 to 18.6 ms, and CPU from 36 to 39 µs. That run also had the sleep of the fourth row |
| Sharing batches from 64 inputs, not 192 | The same median, for 2.4 µs more |
| Three threads for tenures, not two | 1.5 µs more on those threads, in a run that the disk spoiled |
| The sessions' thread sleeps 0.5 ms between bursts; the frames' thread 0.3 ms | 0.6 µs less for 1.7 ms more; nothing |
| Time slices of 0.2 ms for the threads that do I/O | The same waits |
| `SCHED_IDLE` for flushes and compactions | The median second's p99 stayed at 37 ms |

## Wrong guesses

- **That the node's thread was the latency.** Its turns took 0.7 ms. It is busy because it fills whatever time it has, with shorter turns and with tenures' batches. Without those it needs about 8 µs for a transfer.
- **That runs of 8 s would do.** The first run of 48 s at 350,000 a second collapsed, with seven cores idle.

## What is left

Quiet, at 350,000 a second, on 85f9f5ce:

| The node's thread | Sessions | Tenures | Frames | Log | Engine | Compaction | Flushes | Queries and audits |
|---|---|---|---|---|---|---|---|---|
| 12.4 | 8.7 | 7.8 | 5.3 | 3.1 | 4.6 | 3.9 | 4.4 | 3.5 |

With the data in memory, the worst second of each ten is that of the audit, whose p99 is 32 to 55 ms where the others have 19 to 35.
