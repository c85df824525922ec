# Lending tenures across turns

**Decision.** A tenure stays lent to another thread for as long as its batch takes, and the node's loop goes on without it. A turn waits for its batches only while it has
time to spare. Strong reads pass the node's thread as lists.

**Status.** In use. It replaces the join of [tenure-threads.md](tenure-threads.md).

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

## Not done

Moving the control plane out of `Node` and `Replica`. This design did not need it, since the replicas stay on one thread.
