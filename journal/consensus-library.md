# The consensus library

**Decision.** Use raft-rs for elections, replication and joint consensus, and raft-engine for the log. Heartbeats, leases and snapshots are our own.

**Status.** In use. Chosen by reading, not by measurement. The steady state has since got [a path of its own](cheap-entries.md).

**Prior art.** Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm" (2014); Multi-Raft in TiKV.

## The problem

A node hosts up to thousands of Raft groups, must batch their messages and syncs, and must run
unchanged in a deterministic simulator.

## Options

Chosen by reading, not by measurement: only the first was built on.

- **raft-rs 0.7** is a state machine with no threads, so one loop drives every group. TiKV has run it
  for years. Its release is old, and it brings protobuf 2.
- **openraft** runs async tasks for each group. Sharing one sync and one frame among groups, and
  replaying a seed, would both work against it.
- **Our own** would be the least trustworthy part of the system.

raft-engine is the log for the same reasons: one group-committed file for all groups, and the same
entry type. The engine is in [storage-engine.md](storage-engine.md).

## How little of it we use

Elections, replication and joint consensus, all behind `range/src/group.rs`.

- **It is never ticked.** Beats stand in for heartbeats, and we say when to campaign. That also leaves
  its one use of ambient randomness without effect.
- **No ReadIndex,** whose old design is still there; leases serve reads.
- **No Raft snapshots.** A snapshot makes a new replica, so the library sees only a follower whose log
  starts later.
- **Its messages never come off the network as protobuf.** Ours can express only the seven kinds that
  we use.
- **Votes are counted before it sees them,** since it cannot know that some are doubted.

We reach into its public fields in one place, to forget what a restarted follower had acknowledged.
Left alone it would believe that for the rest of the term, and panic a follower with an old disk.
