# A merchant's reads, when a payer's node stalls

**Decision.** A row at which reads have lately waited gives credits from other cells a *revocable* vote. The coordinator must have the row confirm it before the attempt commits. So the row can count each stalled credit, or drop it.
**Status:** in use, but the row now [settles past such credits](frozen-payers.md), where only its reads passed them. **Prior art:** the last-agent optimisation of two-phase commit, and CockroachDB's pushes.

## The problem

A strong read waits for the undecided intents below its timestamp, and a merchant always has some from every node. On 25 nodes, pausing one that had no replica of the merchant took that second's read p99 to between 211 and 606 ms,
which is a failover. Its idle neighbour's stayed under 33. Among 400 nodes, one is nearly always stalling.

## Options

The row cannot tell a coordinator that stalled just before it told its client from one that stalled just after. So either somebody else tells it, or the coordinator must speak to it first. Only the last option was built.

| Option | Why not, or at what cost |
|---|---|
| Ask the coordinator sooner than after 250 ms | It is the one that is paused |
| Read just below the oldest undecided credit | Later credits from other nodes have been acknowledged |
| Ask the coordinator's followers for the staging record | A majority that has it proves a commit only if the leader may no longer abort, and a majority that lacks it proves nothing until it has fenced the leader. That is an election, on a timer of 30 ms |
| Push the credit's timestamp above the read | It needs the same extra round, since the old timestamp may have been acknowledged. The push must be logged again for every later read, and the intent still stops all settling |
| **Confirm before the commit, and revoke what is overdue** | One more round trip with no log write, and two more messages, for those credits alone |

## Who pays

Only a credit whose coordinator's node has no replica of the row. So a cluster of five nodes pays nothing and gains nothing: a pause there holds up a fifth of all requests anyway.
And only while reads have waited at the row in the last ten seconds.

A coordinator that is merely slow must not abort for ever, and slowness must not feed itself. So a retry's vote is firm, and the timeout is three times the usual wait for a confirmation, from 40 to 500 ms.

## What is not passed

- A transfer that credits two watched rows can tell only the last that it commits. The larger credit gets that place. The other row is *pinned* first, and its reads wait if the coordinator stalls after that.
- Debits, retries, transfers of more than eight legs, and credits to a row whose debits are waiting for money.
- Statements, which need settled versions.
- Intents that a tenure has inherited. A confirmation is not logged, so it cannot know which were confirmed.

## Checking it

The commit model has the new messages, and holds in four configurations of 39,791 to 89,199 states, two of them with overlapping leases. Each of six rules, left out, loses an acknowledged commit or a read:
confirm at all; only once the staging record is durable; never time a confirmation out; revoke no inherited vote; nor one that a recovery has seen; and bar what is revoked.

One rule is beyond the model, whose deposed tenures forget what they were asked. Such a tenure can make its own copy of an intent from a late prepare, and must not confirm it while its successor revokes the real one.
So the answer waits for the intent's own log entry, which costs nothing otherwise. A unit test holds that.

The model's only counterexample was my own slip in it: it let a row that is asked first vote revocably, which the code never did.
Half of the simulator's seeds take every node for another cell, and revoke after 8 ms. Of 1,000 seeds, 130 revoked a vote, and none failed.

## Measured

Ten nodes on 16 cores of a busy shared machine, an optimised build without LTO, one run each. The merchant got 2,000 credits and 500 strong reads a second, and a paying leaseholder with no replica of it was paused for 1 s, four times. Every answer was verified.

| | Before | After |
|---|---|---|
| Read p99 in the second of each pause, ms | 618, 436, 451, 399 | 61, 69, 58, 51 |
| The same in the second after | 78, 53, 124, 94 | 62, 76, 93, 55 |
| Read p99 of the whole run | 438 | 77 |
| Read p50 | 34 | 37 |
| Commit p50 | 13.9 | 15.9 |

The worst second afterwards, at 148 ms, came before any pause.

## Attempts to break it

A second reading of the code followed a vote through a change of either leaseholder, the recovery of its staging record, late copies of each message, and deposed tenures. It found no way to lose a commit.
It did find a wrong answer, [bug 221](bugs/bug-221-a-read-counted-later-holds.md). None of those faults was run on real nodes.
