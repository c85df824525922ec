# An entry and a turn that cost little

**Decision.** Keep raft-rs, and take plain appends and acknowledgements past its `step` and its `Ready`. Send a peer's Raft messages as one block of bytes. Let followers rest between heartbeats, and prefetch replicas in groups.

**Status.** In use, in `range/src/group/{steady,durability}.rs`, `range/src/message/block.rs` and `node/src/replicas/table.rs`.

**Prior art.** TCP's header prediction (Jacobson, 1990): check that a segment is the expected one, and leave the rest to the general code. TiKV's hibernating regions.

## The problem

About 2.9 cores went on turns and entries whatever the rate, and more with more ranges. With 640 ranges, five nodes that shared their machine could not take 60,000 transfers a second.

The profile of the node's thread was flat, and nearly all of it was cache misses. This is b775d714 with 640 ranges at 25,000 a second, by source file:

| Where | Share of the thread | Why |
|---|---|---|
| raft-rs itself | 11% | Its map of followers, its buffers of appends in flight, and `Ready` |
| Our wrapper and its log | 9% | The first touch of each replica, at each of its visits |
| Copying, and making and dropping `Message`s | About 13% | A `Message` has over 200 bytes, and was moved several times each way |
| A binary search of a replica's saves | 4% | For each batch and each heartbeat |
| The table of replicas | 4% | It held them inline, so every pass loaded each |

Every replica was also ticked and advanced a hundred times a second, and four more passes over all of them ran as often. Four replicas in five are followers, whose tick does nothing until the election timer runs out.

## Options

| Option | Verdict |
|---|---|
| Our own Raft | Built, as [a patch](patches/own-raft.patch), and not timed. With it 34 of 40 seeds kept their fingerprints. The other six have regions, where it announces commits differently, and were not looked into. Of the first three rows above, a path beside raft-rs removes `Ready` and the `Message`s, and prefetching hides much of the rest. What is left is too little to give up a library that others have tested for years |
| A steady path beside raft-rs | Chosen. It makes three changes itself: an append at the end of the log, a follower's progress, and a proposal. Elections, conflicts, flow control and the commit index stay in the library |
| Fewer ranges | No gain, since a large ledger has thousands |

`the_steady_path_does_what_raft_rs_would` runs two groups on one random schedule, with losses, repeats and elections. Only one takes the steady path, and their logs, progress and messages must agree after every step.

## What changed

- **No `Ready`.** The group takes new entries out of raft-rs by moving their list, and keeps its own queue of what waits for a sync.
- **Once for each turn.** A turn's proposals make one append for each follower, its appends one acknowledgement, and its acknowledgements one look at the commit index.
- **One block for each peer.** The node's thread writes and reads it, so the thread for frames only copies bytes. An entry that arrives is a slice of its block, and a block is at most about 128 KiB, or one append.
- **Followers rest.** The table keeps the time at which each next needs a tick. A sync that only releases an acknowledgement no longer advances the replica.
- **Prefetching.** Messages, syncs, heartbeats and ticks are taken 32 replicas at a time.
- **Redo that nothing waits for** goes with the next entry, or after 20 ms. A read of a row that it changed then waits for that entry, where it would have found it under way.
- **Held reads** are visited only once enough peers have answered their round. Each answer used to wake every range with a read, and each worked out its quorum.
- **Longer turns, only where they pay.** A node whose thread is over 85% busy takes one turn in a slot, and proposes in every third. With hundreds of busy ranges it proposes in up to every sixth.

## What each gained

Five nodes and the generator had a quiet machine of 32 cores, with builds without LTO, and the standard mix on 5 million accounts. Every run was verified. Times are µs for a transfer.

| Change | Load | Before | After |
|---|---|---|---|
| The first five above, together | 200,000 a second, three runs each, alternately | The node's thread 20.4, 19.6, 19.6 | 19.1, 19.2, 18.4, and the same latency |
| Unawaited redo and held reads, together | 300,000, one run each | The node's thread 13.8, and 47.9 in all | 13.4 and 47.2, which is within the noise |
| Longer turns when strained, with the early sync below | 300,000, one run each | 48.6 in all; commit p50 16.6 ms, p99 23.6 | 45.3; 17.6, 25.1 |
| | 450,000, one run each | 39.0; 21.4, 57 | 37.3; 22.7, 49 |

With the first seven, 640 ranges at 100,000 a second still took 119, and 49 of them on the node's thread, which was full. That led to the spacing of proposals, which has not been timed on a quiet machine.

## The hand-overs

These are the times that work passes from one thread to another, when tenures run on the node's own. Each of the three visits to a tenure adds two if it is lent.

| Path | Hand-overs | They are |
|---|---|---|
| A commit across two ranges | 12 | Two with the session, two with `frames` on each of four hops, and two with the follower's log |
| A strong read | 6 | Two with the session, and two with `frames` on each hop of the leader check |

None was removed. A wake-up is paid for each turn and not for each request, and at 150,000 a second the node's thread spent 8% of its time on them: 2.1 for tenures, 2.1 for the log, 1.8 for frames and 1.2 for look-ups.
What a hand-over costs a commit is the wait for the next turn. Each hop of 1 ms took 2.0 to 2.3, and a sync of 0.5 ms took 2.3.

## What failed, or was not built

- **An early sync,** which cuts the log batch that peers wait for as soon as their frames are in ([the patch](patches/early-sync.patch)). I expected it to take a turn off each commit.
  In one run at 200,000 a second, together with the longer turns, a log write took 1.4 ms for 1.6. But the median commit took 15.1 ms for 14.4, and the CPU 52.5 µs for 51.0. Longer turns save CPU, so I blame the early sync, though neither ran alone.
- **Proposals every 4.5 or 6 ms under a light load,** which [once saved](light-load.md#the-timetable) 0.4 cores. Each fails two scenarios of `crowds.rs`.
- **The node's thread reading and writing the sockets.** On paper that saves two or three wake-ups in a turn, which is 0.1 cores under a light load. Near the top rate it would put the system calls on the busiest thread.
- **Whole replicas on workers.** At 500,000 a second the node's thread was 85% busy, and nine threads waited for a core. So the machine's cores limit the rate first.

## Wrong guesses

- I expected allocations and protobuf to be the cost, and wrote a whole Raft before the first profile was ready. The library was a ninth of the thread.
- I expected the first change to take a quarter off the node's thread with 64 ranges, and it took a twentieth. That thread fills its time: when turns get cheaper it takes more of them, and runs more tenures itself.
