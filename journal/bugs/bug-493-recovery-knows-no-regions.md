# Bug 493: a recovery did not know that two regions had every commit

Found by: a tester of the manuals' promises (a model). No release has the promise that it broke.

## How it showed

Nodes 1 to 3 were one region of three, and held every lease. Clients paid, and ran transactions that read one key and wrote another. That region was lost.
The recovery found nothing torn, but some transactions in doubt, so the cluster stayed shut. The runbook's way on, a backup and a restore, then lacked 68 of 260, 54 of 217 and 36 of 240 acknowledged payments in three runs.

## Cause

Every commit was on node 4 or node 5, but the plan took only a majority of voters as proof of that. So each range was said to lack commits after some moment, and the first later transaction that had read a key was in doubt.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| The plan goes by the survivors' tables, or the operator's | The lost nodes may have had another, and committed alone |
| Each tenure logs its leaseholder's table, as a note | A later leader with another table can be elected, and commit, with no survivor hearing of it |
| The rule is logged as a change of members, which raft-rs applies before it campaigns | Each new learner's zone would raise the generation, and so restart reads and change routes |
| The logged table binds every leader | Chosen |

## Fix

A range logs a *commit rule*: the table, and its members' zones (`crates/core/range/src/commit_rule.rs`). Raft's commit groups come from the applied rule, and from the node's own table only while there is none.
So a change of the rule commits by the old one, and reaches a survivor. The plan accepts a set of voters if all that do not count, by the tests that a majority must pass, are in one region of the rule, and some voter is in another.

The argument looks at the first committed entry that the best surviving log lacks. Its leader had applied a prefix of that log, and the danger is a prefix that ends before the rule:

| Hole | What closes it |
|---|---|
| A new leader has the rule's entry, but does not know that it has committed. It commits its predecessor's last writes alone, and the predecessor answers their clients | A rule is logged three times, and only the third is proof. By then every possible leader has the second, which came with a commit index at or above the first |
| A candidate knows that, but has yet to apply it. A lease transfer can begin such a campaign | It counts no votes until it has applied what it knows to be committed. No test stages this |
| A leader has yet to apply a new member's zone | A member with no zone counts in no region, which is stricter. A learner is promoted only once its zone is logged |
| A split, a merge or a change of members that no survivor has seen | It would have needed a survivor to commit. One that a survivor has, and that is not known to have committed, leaves the range without proof, as it does a majority |
| An earlier release leads | None can read format 13 |
| Reads above the survivors' logs | A read waits for a ceiling in the log, which commits like any entry |

The rule is saved behind the rest of a range's state, so states of formats 10 and 11 decode as they are, with none. A split's right half inherits it, and a recovery drops it. The directory logs none.

## Cost

Three small entries for each range and table, and one for each new learner. A region that is cut off can no longer be freed by giving its nodes another table: that takes a recovery.
[The manual](../../docs/operators/regions.md#lose-the-large-region) lists where there is no proof, and the plan warns as before.

## Tests

`a_recovery_knows_that_it_has_every_commit_if_only_one_region_is_lost` and the two scenarios after it, in `crates/testing/sim/tests/regions.rs`. `tests/faults/recoveries/large_region_lost.py` is the tester's case on real nodes.
