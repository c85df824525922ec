# Hot accounts

**Decision.** A row takes many intents at once, and admits a debit only if it fits however the others end. Intents settle into versions in timestamp order.

**Status.** In use. The section "Patience" was replaced by [convoys.md](convoys.md).

**Prior art.** O'Neil, "The Escrow Transactional Method" (1986).

## The problem

One merchant is credited by 30% of all transfers, which at the target is 45,000 a second. Splitting
cannot help, since it is one key. Each credit must still get its own line in the statement, with the
balance after it, and a debit must never overdraw.

## Options

| Option | One hot account, a second |
|---|---|
| Exclusive locks held through commit wait | 106 to 117, and 2 when ε is 250 ms |
| Exclusive locks released early | 89 to 184, whatever ε is |
| The account spread over many rows, by the application | Not built here. A debit and a running balance then need all the rows. [PostgreSQL](../docs/measurements/postgres.md) was given this for credits. |
| **Escrow** | All of the 5,000 offered, credited or debited, at either ε. The median was 9.4 to 14.9 ms, or 502 to 504. |

The first two are commit 77fcda8, and [commit-wait.md](commit-wait.md) has every run. The 5,000 was the
offer on a busy machine, and is not the limit. An exclusive lock is held across replication, so tuning
could not close a gap of 400 times between it and the target.

## Escrow

Additions commute, so a row holds many intents at once. It keeps two sums: the change if every
undecided debit commits and no credit does, and the change if it goes the other way. A debit is admitted
if it fits the first, declined if it does not fit even the second, and otherwise waits (`txn/src/row.rs`).
That costs the same however many intents there are, and a decline is never caused by contention.

## The timeline

Verdicts arrive in any order, but a running total needs timestamp order. So a busy row has a *timeline*
(`txn/src/timeline.rs`) of its intents and of the reads and writes that wait for them. A committed intent
moves to its commit timestamp. Whatever lies before the first undecided intent is taken off the front:
an intent becomes a version with its total, and a read is answered from the row as it then stands.

Storing only the amounts would need no order, but each read of a balance would then add them up. With
totals, a balance at any time is one look-up, and followers apply versions blindly. The cost is that one
intent in doubt holds up the settling of all behind it. They still commit, but the row's readers wait.

**What failed.** The timeline was first a `VecDeque`, because intents arrive nearly in order and leave
from the front. Under overload they pile up, and commits land in the middle of the pile: the node's
thread spent 43% of its time in `memmove`, which made the pile grow. Since b1f7910 it is a `BTreeMap`.
[bugs.md](bugs/early.md) tells how a new leaseholder once met the same pile.

## Timestamps that are unique but not increasing

Two versions of a row need different timestamps, whichever nodes stamped them, so a timestamp's low bits
are its node's id. The usual way to keep one node's apart is to make each higher than the last. But a
row that a faster clock has written needs a timestamp in this node's future, and every later transfer
on the node would then be stamped out there too, and wait longer. `txn/src/timestamps.rs` remembers the
runs of slots that it has given out ahead of the clock, and gives the lowest free one above the row's
floor. This was reasoned, and the increasing kind was not measured.

## History that splits off behind a row

A hot account's history soon outgrows a range. So ranges are cut at *positions*, which are a key and a
time, newest first. Placement first cuts before and after a key that has half of a range's load. When the
range is then too large, its middle lies inside the history, and the older part becomes a range that
takes no writes and can move anywhere. The row, its intents and its newest versions stay together, so the
commit protocol knows nothing of this. A statement follows its cursor into the next range.

## Patience

This was replaced; see [convoys.md](convoys.md).

A debit that waits can deadlock: two transfers each hold a nearly empty account that the other needs.
Every such cycle has an older attempt waiting for a younger one, so only those waits have a timer, and
the waiter gives way when it runs out. That needs no graph of waits and no message to wound anyone. Giving
way at once would turn back many that were only waiting for a verdict on its way.

The patience was first 20 ms, about two commits, and an attempt that gave way was tried again at once.
That was a wrong guess. With 512 such transfers sent together in the simulator, as few as 51 had an
outcome after 5 s. Since 52db06d it is 5 ms, and the transfer goes back to the client's back-off; see
[simulator.md](simulator.md).
