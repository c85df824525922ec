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

## Wrong guesses

- I expected allocations and protobuf to be the cost, and wrote a whole Raft before the first profile was ready. The library was a ninth of the thread.
