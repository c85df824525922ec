# The shape of the node

**Decision.** Divide the node into parts that cannot see each other, and give each kind of request its own type, with no change in behaviour.

**Status.** Done. Many of the types named here have been renamed since.

**Prior art.** Sans-IO state machines, as in etcd's Raft library and quinn-proto.

## The problem

Someone new followed a transfer, a read and a split from the socket to the disk and back, and listed what got in the way.
Apart from one flaw in the seal, the aim was to change the code and not what it does.

The simulator can show that. Before and after each of the three large steps, seeds 0 to 199 checked the same number of
requests and commits (796,877 and 44,078 for the first two; 796,999 and 44,088 for the third, after other work had landed).
Speed was not measured. No step adds an allocation or a look-up to a transfer or a strong read.

## What changed

| In the way | Now |
|---|---|
| The tenure and the leader's orders each took any `Request`, and had an arm for those that could not come | An order has a `Goal`. The rest took [a second pass](#a-second-pass-kinds-of-request) |
| `Host` had nineteen loose fields | Eleven. What is fixed is its `Run`, progress on disk its `Stores`, two flags are one `Fitness`, and the log batch being filled is a `LogBatch` |
| Snapshots, merges, reads of the past and timers were all `impl Node`, so each could touch anything | They are types that cannot see the node. Copying is lent five parts, as `Means` |
| A read of the past went through up to three of six functions that each looked its replica up again, and would have dropped the caller had it gone | The replica says whether a read is safe. Then there is one way in, with a plan and a response that need no node |
| An empty list of routes meant "node, fill these in", and every reply was searched for one | `Effect::Refer` |
| Events lay in a list that all replicas shared, and belonged to whichever had been called last | A replica keeps its own. The other orders that matter are a table in `node/src/lib.rs` |
| The server read the engine to see whether it was blank, and so did the node. Both tracked recovery | The node says what its disk may be taken for (`node/src/rejoin/recovery.rs`), and the server records that |
| The node's layout and the cache of routes had the same search | `count_through` |
| A step of a snapshot was called a `Transfer` | `SnapshotStep` |

## What did not, and why

**`Write` is not a small `Commit`.** A commit is safe to repeat because of its record, which is kept for good. A write is
safe because of its condition. As commits, every opened account and every change of the directory's rows would leave a
record. Below the coordinator they are one mechanism already: a row serves both as a `Writer`.

**`Node` still has over twenty parts,** and calls, pulses, relaying and the directory are still its methods. They each need
most of the others, so lending would only spell that out at every call.

**Logs that a crash orphans are still not emptied.** A log is emptied once the engine has flushed the removal of its replica,
and a crash in between leaves it. I guessed that this was rare. At the end of seeds 0 to 999, 194 had a log with entries and no replica, for this or
another reason: 574 logs with 3,497 entries in all, beside 103,369 in the logs of live replicas. It costs only space.

After a restart such a log looks just like two that must be kept: that of a split which is about to be applied again, and
that of a voter which waits for a snapshot. Their entries may be part of a commit's majority.

| Option | Why not |
|---|---|
| Empty it after a while, or if the directory does not list the node | Both can be wrong, and a mistake loses a copy of committed entries |
| Ask the range's leaseholder | A log does not say where its range starts, and 253 of the 574 belonged to ranges that had merged away |
| Empty the log before the state goes | A crash then leaves a replica that has forgotten what it acknowledged |
| Leave a tombstone in the engine until the log is empty | Right, but a new format on disk. It should go with the next one |

**A report still leaves its list of leases empty to mean "as before",** and `Descriptor::outgoing` is empty outside joint
consensus. Both are on the wire.

## A second pass: kinds of request

The first pass left `Request` as one enum of seventeen, for two reasons. Nesting it changes its bytes. And nesting it by sender
seemed to disagree with nesting it by who answers, since a tenure serves both clients and nodes. The first reason costs least
before there has been a release. The second was wrong: the two agree once there are enough kinds.

| Option | Verdict |
|---|---|
| Two kinds, clients' and nodes' | Only the access rules gain. A replica is still handed `Ping` and `Directory` |
| By who answers, and within that by sender | Patterns three deep, in the node's admission and in the router |
| Seven kinds on one level, each with one sender and one taker | Chosen, and the only one that was built |

Now the node passes a request on by its kind, the tenure takes apart only `DataRequest` and `ProtocolRequest`, and the
replica's impossible arm has gone. The access rules and `tally_ledger::admit` have no arm for "anything else". A report is
no longer a `DirectoryRequest`, which clients may send, and `Absorb` is one more `Reshape`. Most requests take one more byte
on the wire, and still at most 72 in memory. The code grew by about 200 lines, many of them imports.

Two things did not fit. `ScanKind::LastChange` is for nodes only, but takes every other scan's path, so it stays a
`DataRequest` that `admit` refuses. And what picks out a few requests, such as the node's admission, still ignores the rest with `_`.

One format number had covered messages and disks, so raising it would have shut out disks that had not changed. Now there are
two: messages are in format 3, and disks and backups stay in 2. No build reads both formats of message.

In the node, `Post` now has all that waits to be sent, and its pace, which had been three fields' business. `Due` became `Proposals`.
`Directory` was three things: the `Reporter`, the keeper and the stock of routes. So `Node` has 23 fields where it had 22, listed by subject.
I thought of wrapping each subject in a struct, but that hides nothing from an `impl Node`, and makes every path longer.

Seeds 0 to 499 checked the same requests and commits before and after each step (2,002,875 and 107,359 for the requests; 1,998,640
and 107,375 for the node, after other work had landed), and took each rare path equally often. Speed was not measured.

## A third pass: the control plane

`Node` had grown to 217 methods, and the protection against forgetful stores lay in its loop as single lines, any of which a rewrite could drop.

| Was `impl Node` | Now |
|---|---|
| Credentials, marks, blocks and lanes of timestamps | `StoreGuard`. Frames pass its `inbound`, and frames and writes its `outbound` |
| The archiver | A part that returns effects, with one kind of query and one kind of request where there were five and two |
| Which replicas are stalled, damaged or strays | Functions of the table of replicas, which change nothing |

That leaves about 175 methods, and a test refuses a type with over 185. A turn asserts that it leaves no effect, withdrawn call or runnable tenure behind. The fingerprints of 24 seeds, half with faults of stores and half with an archive, did not change.

Reports, route look-ups and the installing of snapshots are still `Node`'s, since each needs most of its parts. `Replica` was left as it is: its cold methods are short, and read its private state.

## A wrong guess

The seal's withdrawal went on to unseal after it had failed to write the blank mark, and the obvious mend was to stop there.
But a sealed directory is trusted more than an unsealed one, so that would have made it worse. The two steps had to become one:
see [bugs.md](bugs/early.md).
