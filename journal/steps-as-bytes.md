# Prepares, votes and decisions as bytes

**Decision.** Replicas stay on the node's thread. What that thread did for each transfer moves to the tenures' threads: a batch encodes its prepares, votes and decisions, which are called *steps*,
and the batch that takes a step decodes it. The nodes between them read a header and a key, and copy the rest.

**Status.** In use, in `types/src/steps.rs`, `range/src/steps.rs`, `node/src/node/steps.rs` and `routing/src/router/first_copies.rs`.

**Prior art.** TCP's header prediction: one short path for the expected case, which hands everything else to the general code.

## The problem

At 400,000 transfers a second each node's thread was 85% busy, and its turns grew ([the second table](the-second-table.md)). This is that thread at c17164ff, in one profile with call stacks, at 200,000 a second on a shared machine:

| Part | Share |
|---|---|
| Tenures' batches that it ran itself, in time that it had to spare | 24% |
| Tenures' effects: holding them for their entries, the router, and replies | 25% |
| Taking other nodes' prepares, votes and decisions | 10% |
| Raft, and applying entries | 10% |
| Waking other threads, and sleeping | 8% |
| Taking clients' calls | 7% |
| Sweeps, and saving ranges' states | 6% |

So three quarters of it were serial, and nearly half of that was the passing of single messages. With 640 ranges, at 30,000 a second, the same thread spent over half of its time on Raft and on applying, and about a tenth in batches.

## The options

| Option | Verdict |
|---|---|
| Whole replicas on workers | Not built. With 64 ranges it would move the tenth that is Raft, and the messages would still have to be sorted for the workers. It is the one way to give Raft more than a core, so it is the next step for thousands of busy ranges. It would save no CPU |
| A list for each pair of ranges | [Tried before,](five-prototypes.md) and it lost: such a list has one or two items |
| A router for each of the tenures' threads | Not built. A batch may run on any thread, and each router would suspect and ping nodes by itself |
| **A list for each batch, which the node deals out to a list for each peer, and the peer to a list for each tenure** | Chosen. No list is nearly empty, and a step fills about one line of the processor's cache, where its effect, its request and its call filled about a dozen |

The router keeps a prepare's bytes and a short note, in pages of 64. A vote takes the note out. Anything else makes the prepare an ordinary request whose first copy is out: a rejection, a suspected node, or an age of 100 ms.
So failures have no rules of their own. `packing_a_prepare_changes_neither_its_copies_nor_its_result_whatever_the_leader_does` runs both forms against eleven kinds of leader, and compares every copy, result and time.

A step that goes through a relay, or that its range may not serve, is decoded by its node. Prepares of users' own keys are never packed, since nodes ration their bytes. A vote is packed only if it reveals nothing, so commit wait still has one gate.

## What it gained

Five nodes and the generator had a quiet machine of 32 cores, and the standard mix at 500,000 a second on 5 million accounts. The build had no LTO, and [a switch](patches/timetables.patch) turned the packing off. Each row is one run of 12 s on the same lab, and was verified.

| In order | Commit p50, p99 in ms | CPU for a transfer, µs | Of which compaction | The node's thread | Frames |
|---|---|---|---|---|---|
| Packed | 24.8, 63.6 | 32.2 | | 8.0 | 2.4 |
| Not packed | 29.1, 61.4 | 34.9 | 1.3 | 8.3 | 3.2 |
| Packed | 26.4, 50.5 | 34.3 | 1.5 | 8.2 | |

That is about 1 µs, and 3 to 4 ms of the median. The node's thread hardly shows it, because it spends what it gains on batches.

## Wrong guess

I expected 2.4 µs, from the profile of a starved machine, where cache misses cost more. And I expected the node's thread to have time left. Only [long turns](long-turns.md) gave it that.
