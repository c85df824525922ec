# Lending tenures across turns

**Decision.** A tenure stays lent to another thread for as long as its batch takes, and the node's loop goes on without it. A turn waits for its batches only while it has
time to spare. Strong reads pass the node's thread as lists.

**Status.** In use. It replaces the join of [tenure-threads.md](tenure-threads.md). The way of strong reads has [changed since](sessions-and-lists.md).

**Prior art.** Actors on a pool of threads, each with one mailbox and at most one activation at a time. TiKV's batch system lends a region's state machine to a poller in the same way.

## The problem

At 400,000 transfers a second the node's thread was 94% busy, with six of 32 cores idle, and an eighth of the commits and half of the reads were refused. More threads for tenures
changed nothing: with all of their work moved off, the node's thread still took 8.8 µs a transfer, and spent what it had gained waiting at the join.

## The options

| | Gain | Why, or why not |
|---|---|---|
| Shards of the whole loop, each with some ranges and their Raft groups | Not built. Ten nodes, as a stand-in, took 67 µs against 57 and collapsed at 400,000 | Heartbeats, leader checks, splits and merges need one view of all replicas. And each shard pays a turn's fixed costs again |
| A mailbox and a lock for each tenure, which its thread drains as inputs come | Not built | A sweep on the node's thread could overtake inputs that carry an older reading of the clock. One batch at a time keeps the readings in order with no further rule |
| **One batch at a time, which may outlast the turn** | Below | Every step is still one that the old loop could have taken |
| Replies sent to the sessions by the tenures' threads | Not built. Estimated at 0.7 µs of the node's thread | A session would get one message from each thread where it gets one a turn, and a wake-up costs more than that saves. Commit wait and pacing would exist twice |
| The sessions' threads find each read's range | Not built. Estimated at 0.3 µs more than the next row | They would need a copy of the layout, and the node a way to take back a list whose range has changed |
| **Strong reads go straight onto their range's list** | Below | A read was moved by value through a dozen functions and two queues. Stalls on those copies were the hottest instructions of the thread |

## What each change gave

Five nodes and the generator, the standard mix without audits, 500,000 accounts, 4 or 5 s a run, an optimised build without LTO, and every answer verified. **The machine was shared, and each row
is one run.** CPU is in µs for a transfer with its reads, over all five nodes, and repeats within about a tenth. Latency does not repeat.

| At 170,000 a second, on 16 cores | The node's thread | Tenures' threads | All |
|---|---|---|---|
| A turn always waits, which is the join | 16.0 | 4.7 | 55 |
| **It waits until it has lasted 1 ms** | 15.0 | 5.3 | 59, of which 4 for a flush and fresh memory |
| It never waits | 12.9 | 8.7 | 56 |

| Offered 400,000 a second, on 29 cores | Committed | Commits, reads refused | Mean turn | The node's thread | Tenures' threads |
|---|---|---|---|---|---|
| The join; 33 ranges | 361,000 | 116,000; 4.5 million | 8.7 ms | 9.0 | 4.0 |
| **1 ms;** 43 ranges | 377,000 | 14,000; 1.2 million | 5.0 ms | 8.3 | 7.9 |
| The same on a million accounts, reached by way of 300,000; 64 ranges | 396,000 | None | | 8.4 | 6.9 |

The last row took 38 µs in all, but its commits took 52 ms at the median and 119 at p99. At 300,000 they took 27 and 73, and 48 µs. So **no run here held 350,000 within 50 ms.**

Never waiting relieves the node's thread sooner, but wakes more threads. At 150,000 a second, sharing from 64 inputs on, it gave the same median for 67 µs against 63. Waiting while there is time
costs nothing at a low rate, and turns into not waiting as turns grow.

| Change | Gain |
|---|---|
| Strong reads go straight onto their list | The node's thread from 17.5 to 15.6 µs at 180,000, though with 35 ranges against 42; from 18.3 to 18.2 at 150,000. By the profile, nearer the second |
| No alignment is asked of the allocator | Its share of all samples, from 7.9 and 8.2% to 7.1% |

A light load is untouched by design: under 192 inputs, a turn runs its batches itself and wakes nobody.

## The next bottleneck

At 400,000 the node's thread ran for 60 to 75% of the time, and **waited for a core for another 26 to 31%**, with 21 to 23 of the 29 cores busy. At 200,000 it waited for 2 to 4%. A trace of
context switches on 16 cores showed it preempted by the sessions', queries', tenures', engine's and log's threads while a third of the cores were idle. So the cap is now the CPU of all threads together, and how often they wake.

Within that thread, at 170,000 with no waiting: Raft and applying 22%, effects and replies 19%, arrivals 14%, small or stolen batches 10%, system calls 9%.

## What gained nothing

| Tried | Result |
|---|---|
| A core of its own for each node's thread, of 16 | Its wait fell from 23% to 11%, but the others starved: the median rose from 21.5 to 27 ms |
| A lower priority for sessions, queries and the engine | The same wait, 22% |
| `SCHED_BATCH` for the other busy threads | A collapse, in a run that also had a flush |
| Two threads for sessions, not three | Within the noise |
| A short cut to the outbox for rows that need no commit wait | Replies from 0.86 to 0.74% of all samples |
| A busy tenure frees its memory in its next batch, and not in the sweep | From 0.17 to 0.09% of all samples on the node's thread. No rows were being evicted, so try it again where they are |

Other forms of the last two are [now in use](sessions-and-lists.md).

## Why it is safe

The arguments of [tenure-threads.md](tenure-threads.md#why-it-is-safe) stand. These are new:

- **A batch that runs late is a pause.** Its steps count as done at the reading against which the lease was checked. Its effects leave only through the node's thread, which
  holds each until its entry has committed, the ceiling covers it and its commit wait is over by the clock of that later turn.
- **Nothing else touches a lent tenure.** Whatever needs it takes it back first, under the lock that a running batch holds. A batch that has not begun is cancelled, and its inputs stay queued.
- **A deposed leader cannot log a ceiling** for the reads of a batch that it has just taken back. Their answers wait for an entry that never commits, so they are interrupted.
  With that line removed, `a_leader_that_is_deposed_meanwhile_answers_no_read_that_its_log_does_not_cover` fails.
- **Two changes to the timestamp allocator assume that nobody is stamping:** a corrected start time, and a new lane. Both take every tenure back first.
- **No queue grows behind admission control.** With 4,096 inputs waiting for a tenure, the node waits too (`inputs_do_not_pile_up_behind_it`).

The loop now asserts what it relies on, in release builds too: that a batch's reading is inside its lease, that the node and each tenure get their readings in order, and that no client
is told of a record or a row before its timestamp has passed. The last looks at the reply itself, and not at what its maker said that it reveals. A review of the loop beforehand found no wrong answer.

The simulator runs batches between a turn's inputs, and has the node go on without them one time in ten. 300 seeds cancelled a batch in 142, but none deposed a leader whose tenure was lent, so
`lent_tenures.rs` stages that.

## Wrong guesses

- **That commit wait could be checked on all that a machine sends.** A relay passes on replies that waited by the leaseholder's clock, and its own may be behind. The assertion belongs where the wait ends.
- **That the reads' way in and out was a fifth of the node's thread to be won.** Much of it is probably the first touch of a call that another core decoded, and a shorter way does not avoid that.

## Not done

Moving the control plane out of `Node` and `Replica`. This design did not need it, since the replicas stay on one thread. And replies still pass one task on their way to the sessions, which sizes them there: both were small in the profile.
