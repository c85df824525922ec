# The shape of the node

## The problem

Someone new followed a transfer, a read and a split from the socket to the disk and back, and listed what got in the way.
Apart from one flaw in the seal, the aim was to change the code and not what it does.

The simulator can show that. Before and after each of the three large steps, seeds 0 to 199 checked the same number of
requests and commits (796,877 and 44,078 for the first two; 796,999 and 44,088 for the third, after other work had landed).
Speed was not measured. No step adds an allocation or a look-up to a transfer or a strong read.

## What changed

| In the way | Now |
|---|---|
| The tenure and the leader's orders each took any `Request`, and had an arm for those that could not come | `Replica::serve` takes a request apart once. The tenure has a method for each call, and an order has a `Goal` |
| `Host` had nineteen loose fields | Eleven. What is fixed is its `Run`, progress on disk its `Stores`, two flags are one `Fitness`, and the log batch being filled is a `LogBatch` |
| Snapshots, merges, reads of the past and timers were all `impl Node`, so each could touch anything | They are types that cannot see the node. Copying is lent five parts, as `Means` |
| A read of the past went through up to three of six functions that each looked its replica up again, and would have dropped the caller had it gone | The replica says whether a read is safe. Then there is one way in, with a plan and a response that need no node |
| An empty list of routes meant "node, fill these in", and every reply was searched for one | `Effect::Refer` |
| Events lay in a list that all replicas shared, and belonged to whichever had been called last | A replica keeps its own. The other orders that matter are a table in `node/src/lib.rs` |
| The server read the engine to see whether it was blank, and so did the node. Both tracked recovery | The node says what its disk may be taken for (`node/src/recovery.rs`), and the server records that |
| The node's layout and the cache of routes had the same search | `count_through` |
| A step of a snapshot was called a `Transfer` | `SnapshotStep` |

## What did not, and why

**`Request` is still one enum.** Nesting it by sender, or by who answers, changes its bytes. That is a new format, which
takes two releases and a second decoder. Keeping the bytes would take a hand-written encoding, or a flat twin to convert
from. And the two ways to nest it disagree: the tenure serves both clients' and nodes' calls. So it stays the wire's table
of calls, and a test pins its numbers. One impossible arm is left, for the two requests that the node answers itself.

**`Write` is not a small `Commit`.** A commit is safe to repeat because of its record, which is kept for good. A write is
safe because of its condition. As commits, every opened account and every change of the directory's rows would leave a
record. Below the coordinator they are one mechanism already: a row serves both as a `Writer`.

**`Node` still has about twenty parts,** and calls, pulses, relaying and the directory are still its methods. They each need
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
| Leave a tombstone in the engine until the log is empty | Right, but a new format. It should go with the next one |

**A report still leaves its list of leases empty to mean "as before",** and `Descriptor::outgoing` is empty outside joint
consensus. Both are on the wire.

## A wrong guess

The seal's withdrawal went on to unseal after it had failed to write the blank mark, and the obvious mend was to stop there.
But a sealed directory is trusted more than an unsealed one, so that would have made it worse. The two steps had to become one:
see [bugs.md](bugs.md).
