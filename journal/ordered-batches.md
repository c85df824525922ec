# Ordered batches

**Decision.** A long ordered batch goes as *sequences*. A sequence is one transaction whose transfers each get a timestamp of their own. It commits whole or
leaves nothing, and a transfer that would be declined goes alone.

**Status.** In use, for batches of more than eight and for `tallydb import`.

**Prior art.** Optimistic execution with a fallback; two-phase commit with a timestamp that the coordinator picks, as in Spanner.

## The problem

An ordered batch sent each transfer once the one before had its answer. That is a round of replication and a commit wait for each: 52 a second, where 20,000 were
wanted. So a batch of 1,000 has 50 ms.

## The options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Skip the commit wait between transfers | A round trip between zones is left, so about 400 a second for one payer |
| Send side by side those that share no account | A payroll has one payer. And timestamps would not rise |
| Try an atomic batch first | It records its decline under every id, for good. And all its transfers share a timestamp, so a read at the first receipt would show the last transfer. Both checkers demand rising timestamps |
| Fix the timestamps before the prepares | A busy row's floor has passed them by the time its prepare arrives. They would have to lie in the future by a guess, with a retry if that was wrong |
| **Stamp after the votes** | |

A vote says "this timestamp or any later one". So the coordinator can wait for all votes, take a run of consecutive timestamps from its own lane, and log its record. That
gives up parallel commits, since no recovery could work the timestamps out, and so costs one more round for the whole batch.

The sequence runs under its *last* transfer's id, and the others count back from there. That one choice left commit wait, floors, the log's fence and the decision
message as they were, because each of them needs the highest timestamp.

Records carry the transfers' plain memos. So the feed, SQL, backups, the archive and the cross-check needed no change.

## What was hard

**Other commits land between the turns.** Making the rows exclusive would have stopped a merchant's payments for a round trip in every batch. Instead, an intent goes back into
its row's timeline after each turn. A failover can then find an intent of which some turns have settled. Rewriting the lock after each turn would be quadratic. But versions settle in order
of timestamp, so a successor skips the turns at or below the row's head. Its escrow bounds are the sum of all debits and the sum of all credits, which hold whichever turns are left.

**A stop is not final.** A conflict says that no copy can ever commit. A stopped sequence says that only of itself: a lost copy may arrive once the money has. The first version therefore reported any later error
as `outcome_unknown`. That was true but useless, and 2 seeds in 200 failed, because a healed cluster that was merely overloaded gave unknown outcomes. The router knows whether it has lost a copy, and
now says so in the answer.

**Several outcomes can be unknown.** Before, at most one was. No design at this speed avoids that. Batches of up to eight would gain a tenth of a second at most, so they keep the old way.

## A wrong guess

We expected power cuts under load to meet a half-settled sequence. None of 51 did, and none of 200 seeds. It needs one node to die with an intent between two turns, and then the row's own
leaseholder. `a_successor_settles_only_the_turns_that_are_left` stages that.

## Result

`benchmarks/moving_in.py`, with one HTTP client, five nodes, and 100 batches of each kind. It had 16 cores of a shared machine, and a build without LTO. One run:

| Batches of 1,000 | Transfers a second | Median batch |
|---|---|---|
| One payer | 33,300 | 28 ms |
| Any payer of 10,000 | 26,200 | 31 ms |
| The same, with 0.2% declined | 6,800 | 137 ms |

A decline costs three requests, and the stopped one prepares all that follows for nothing. Recording declines inside the sequence would need each row's verdict before the next row's, so we left it.
