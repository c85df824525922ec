# Fencing through the log

**Decision.** No answer that changes money rests on a lease. Recovery bars the attempt that it asks about, an abort
waits for a new log entry, attempts name their node's incarnation, and audits wait until the log has their timestamp.

**Status.** In use. It replaces "the lease is the fence" of [cross-range-commit.md](cross-range-commit.md).

**Prior art.** In CockroachDB's parallel commits (Taft et al., SIGMOD 2020), the query for a missing intent prevents it
from being written later. Raft's read index (Ongaro's thesis, section 6.4) proves leadership by a round with a quorum.

## The problem

The documents admitted that a lying clock could get a transfer acknowledged and then aborted, and claimed that the books
would balance all the same. An audit showed that they would not. A leaseholder that wakes from a pause with a clock that
missed it still believes in its lease. Asked about a transfer that its successor had committed, it found no record and said
"aborted". The row dropped its debit, and the books summed to +1,000,000.

Nothing in the simulator could have found it, since no seed had a clock that lied. With a node that is *suspended*, so that its
monotonic clock stops too, the race needs no luck at all: `crates/testing/sim/tests/lying_clocks.rs` stages it at the first try.

Reading every use of a clock for this found five things that rested on one:

| What | Rested on | Now rests on |
|---|---|---|
| Only one tenure counts an attempt's votes | Leases not overlapping | A probe bars the attempt, in the row's log |
| "This id has no record": an abort, a conflict, "not found" | The same | A new entry in the coordinator's log |
| An attempt's name is unique | A restarted node's clock being past its old timestamps | A random incarnation in the name |
| Nothing is stamped below an audit | Restarted voters assuming their old promises from the clock | The range's log having the audit's timestamp |
| A transaction commits above what it read | Commit wait | The coordinator starts above the snapshot |

The last was found by the new seeds, and not by reading: a decline was dated before a value that its transaction had read. And at first I fenced
only the abort. A review showed that a conflict says the same thing, and makes a client run its transaction twice.

## Barring

| Option | |
|---|---|
| Remember each probed attempt | State that must be logged, inherited, split and one day collected |
| The highest probed attempt of each node | The audit's trial patch. It passed both reproductions |
| **One timestamp for the tenure** | Chosen. Probed attempts are old, so barring everything older costs a retry only to the few still in flight |

The trial's `Barred` vote said only "try again". A coordinator whose clock is behind the bar would spin until it caught up, which
with honest clocks at ε = 250 ms can be half a second. So the vote carries the bar, and the next attempt starts above it.

## Timestamps that are given out twice

A node that restarts with a slow clock can stamp a second attempt as it did one that is still in doubt. A row would take the second
prepare for a copy of the first, and one verdict would settle both. These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Keep a high-water mark on disk, as timestamp oracles do | An emptied or rolled-back disk loses it. And a clock that was once a day fast would keep its node out for a day |
| Ask the peers at start | The ones that know may be in ranges that the node has forgotten |
| Bar a node's old timestamps when a row sees it restart | The same id with other legs reaches other rows, and a late verdict reaches the new attempt |
| Name the tenure in the attempt | Certain, but three times the size in memory |
| **32 random bits for each run of a process** | Chosen. Four bytes in each record, and five at each mention in the log. Logging an intent's timestamp as its distance from the attempt's wins back eight for each intent |

Two commits can then share a timestamp. On different accounts that is harmless. If both are unsettled on one account at once, they settle
together into one version, which lists both. I first stored the second a nanosecond later, and a read at exactly the shared nanosecond then lacked
one leg. Preventing the tie would take a bound that survives a lost disk, which is the first row again.

## Reads of the past

I first assumed that snapshots could not survive lying clocks, and that the promise would have to give them up. That was wrong. A lease is a span
of timestamps, and a successor starts above the promises that its voters *remember*, whatever time it thinks it is. Overlapping in real time makes a
strong read stale, but it is still exact as of its own timestamp. The only gap is a voter that restarts, and assumes its promises from its clock.

Logging every read would close the gap, at the cost of a round of replication for each. So only the reads on which something is built are fenced: scans
(audits, SQL, backups) and reads of users' keys, which transactions commit on. A range that is being written to has logged a recent timestamp anyway.
An idle one logs one entry for each audit. The price is that a range with no majority can no longer be scanned above its last logged timestamp.

That left balances and statements exposed. [A ceiling in the log](bugs/bug-27-forgotten-reads.md) has since closed the gap, and
[a leader check](bugs/bug-29-suspended-leader.md) keeps a deposed leaseholder from answering strong reads.

## What the seeds catch

A quarter of the seeds have clocks that lie by up to a month, or that stop with their machines. With the rules taken out one at a time, 1,000 seeds that all had such
clocks caught the unfenced abort at most twice, and the missing bar never. So the seeds are a weak guard for these two, and the scenarios and
[the model](model-overlapping-leases.md) are the real ones. They are good at what nobody thought of: they found the last row of the first table.
