# Sizes

**Decision.** Every command and every frame is cut to size on its one way out, and admission control counts requests by weight.

**Status.** In use. What it costs a plain transfer has not been measured.

**Prior art.** Fragments of a record in LevelDB's log, and HashiCorp's go-raftchunking; fragmentation in IP (RFC 791); cost-based admission control, as in DynamoDB's capacity units.

## The problem

A message over 64 MiB broke its connection, and each piece of code that could make a large one had a check of its own. [bugs.md](bugs/early.md) lists three
that had been forgotten. Sending the largest legal requests found three more: the records of declines, the prepares of wide transfers, and
records in relayed replies. No seed could have found any of them, since the simulator's network had no limit.

## Log entries

Only the last of these was built. The others were reasoned about.

| Option | Why not |
|---|---|
| One more check in each place | It had failed three times |
| The tenure ends an entry at safe points | One step can decline thousands of transfers, so the points would lie deep in the commit protocol. Restated locks and a merge's data have none |
| Large entries, with only their messages fragmented | Raft's window and the bound on uncommitted log count entries, so they would bound nothing |
| Fragments kept in the range's state | That state is saved ten times a second, and sent in snapshots |
| **Fragments that leave the applied index where it is** | Chosen |

A command of over 256 KiB takes consecutive entries, and is applied with the last. Until then the applied index stays before the first, so no saved state,
snapshot or safe time sees part of a command. A record, the release of its claim and its local versions stay as atomic as they were, and the commit protocol did not change.

A new leader may commit only the first few fragments. Its own empty entry follows them, and every replica drops them there. Effects are released on applying, not on
committing, so this is the same as losing a whole entry. Only 4 of 300 seeds took that path, so it has a scenario:
`a_command_that_a_change_of_leader_cuts_short_is_dropped_whole`.

## Messages

A frame of over 2 MiB is split between its items, by their encoded size. An item that is too large alone is encoded and fragmented. So a merge's data, the state
in a snapshot and any future message can be sent, and the simulator can shrink frames to 600 bytes. Fragmenting whole frames would have been less code, but one lost
fragment would lose all, and the node would get everything in one turn.

The driver runs the splitter, since measuring a frame is a pass over it and the node's thread is the first to run out. Fragments were first named by a counter, since clients choose much of a
frame's contents. They are now named by a hash of the frame, since [several splitters](broken-links.md) may cut one frame. Two frames could be mixed only if their hashes
collided while the first was unfinished at the receiver.

Being sendable is not enough. Heartbeats take a queue with priority, though they still wait for what the socket has taken. And a look-up of 20 bytes can bring
16 KB, which cannot be known on admission. So large replies are shed once too many wait for a peer (2 MiB in a frame, 8 MiB in its queue) or for a session (32 MiB).
A shed record is `Interrupted`, never `Overloaded`: the call may have been the commit itself.

## Admission

A request's weight is one for every two operations, and one for each KiB that it brings or asks for. A plain transfer weighs one, so every limit kept its number.

A batch keeps a weight of 4,096 under way. One budget for all of a gateway's batches was rejected: heavy transfers that wait for a dead range would hold up all the others.
Heavy items do not share the batch's deadline, since those that it cut short would end in doubt.

## What it did

Five nodes on one busy machine, with `--memory-mib 1024`, one run each. Before is a release build, and after a debug build.

| | Before | After |
|---|---|---|
| 6,000 declines of 16 KB | An entry of 98 MB; a lease lost; 1,446 MiB | All declined; no lease lost; 707 MiB |
| A batch of 130 transfers of 4,096 legs | All `outcome_unknown`; 8 leases lost; 1,392 MiB | All committed; no lease lost; 607 MiB |
| Ten such batches | All `outcome_unknown`; leases lost; 2,645 MiB | 477 committed and 823 `overloaded`; no lease lost; 627 MiB |
| Relayed look-ups of a 16 KB record, for 25 s | 326 broken connections; a lone payer fell from 114 commits in 5 s to 27-34 | None; from 92 to 71-99 |

Memory is the peak of the largest node. During the ten batches, a plain transfer from the same payer waited up to a second, and two were refused.

## What stayed

Two older checks were expected to go, and did not, because they bound more than a message. A tenure still puts off settling once its draft has 16 MiB: a small intent can settle into a large
version, and a command is applied in one step. A range still takes no new work while its locks take 32 MiB, since they are saved with its state.
