# One budget for what clients make a node keep

**Decision.** Connections, large bodies and the four stages of an answer in the server are children of one budget, with one type of permit. Each keeps its own limit, and an eighth of that is reserved for it.

**Status.** In use. Commit wait and the gateway's client still count their own bytes, in fixed shares.

**Prior art.** Hierarchical memory trackers, as in Impala and CockroachDB; a switch's shared buffer, with a part reserved for each port.

## The problem

[Bug 54](bugs/bug-54-unread-answers.md) was mended one stage at a time. Each stage got a counter and a guard type of its own, and nothing bounded their sum. With the caches, the limits came to
138% of a default node's memory, and to 153% of one of 1 GiB. On a node of 128 MiB, the floors of the budgets for reads alone were 123 MiB.

## Options

These were reasoned about, and only the last was built.

| | |
|---|---|
| Smaller limits that add up | The largest read needs 16 MiB at each stage in turn, and a flood usually fills one stage. Each would be refused with most of the memory free |
| One semaphore for all | Idle connections could take everything, and the look-ups that commits wait for would wait for good. An answer's size is also known only once it exists, so it must be charged with or without room, which a semaphore cannot do |
| One permit that travels with an answer | An answer crosses nodes, and passes through sans-IO code whose messages are plain data |
| **A parent over the stages, with a reserve for each** | One flood still gets all of its stage's limit, and several together get no more than the parent |

Only what a child holds beyond its reserve touches the parent's counter, so ordinary traffic shares no more cache lines than it did.

## Result

The caches and all these budgets, filled together, now come to 106% of a node of 1 GiB or more, and to no more than 100% of one from 128 MiB up. The archive's cache, the feed's, and strangers' connections
are beside that, as they were. These are sums of limits, which the tests in `crates/io/server/src/config/memory.rs` take by filling every budget.

That did not close [bug 54](bugs/bug-54-unread-answers.md#still-open) for the smallest nodes. I had expected it to, and had left out what an idle node takes.
