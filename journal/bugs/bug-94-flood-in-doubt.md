# Bug 94: a flood during a fault ends in doubt

Found by: the audit of 4ba760e.

## How it showed

A client that is refused should hear `overloaded`, which says that nothing happened. In the simulator, 30,000 transfers are sent in 0.3 s, and
one of three leaseholders is then killed. These end as `outcome_unknown`:

| Each sync takes | No fault | The leaseholder dies | A range splits, and its lease moves |
|---|---|---|---|
| 1, 100 or 300 ms | | 0 | |
| 400 ms | 0 | 1,808 | |
| 500 ms | 0 | 7,952 | 0 |
| 600 ms | 0 | | 204 |
| 800 ms | 14,336 | | 8,774 |

The answer is true, and the books are right. The client must send each of those transfers again to learn its outcome.

## Cause

Admission control bounds how long a call waits to be taken, and how many are under way. It does not know a call's deadline, or how long what it
has taken will need. A failover or a split on slow disks uses up most of the deadline, and a commit that has begun cannot be refused.

Two kinds of doubt were needless. A successor's bulkhead held back the copies that only it could answer, and then refused them, which told their
clients nothing. And a router whose copies had all been rejected sent another too late, because it timed only the newest, which had merely joined the first.

## Fix

A call says whether an earlier copy is in doubt, and such calls may fill an account to eight times its usual limit. A router times a rejected write from
the earliest copy that was under way, and gives up with `unavailable` if there is not that long left. Neither turns a doubt into a refusal.

| Each sync takes | Fault | In doubt before | After |
|---|---|---|---|
| 500 ms | The leaseholder dies | 6,938 | 0, on seven world seeds of nine |
| 600 ms | The leaseholder dies | 7,952 | 1,685 |
| 400 ms | The leaseholder dies, and its range next serves after 4.8 s | 14,096 | 14,096 |
| 600 ms | Three ranges split, and their leases move | 7,881 | 2,253 |
| 800 ms | The same | 11,584 | 9,888 |
| 800 ms | None | 16,384 | 16,384 |

## The limit that stays

A commit that was sent to a leaseholder which then died may have committed. Only a successor can tell, so if there is none before the deadline, `outcome_unknown`
is the only true answer. No fix can remove that case. A node's log falls over a second behind with syncs of 800 ms, which counts as a hung disk, and ends its tenures too.

A commit whose own leaseholder lives is no different once it is in the log: to withdraw it takes another sync, and admission cannot know how long the next syncs will take. A better forecast could make such doubt rarer, but could not end it,
and the three that were tried cost more commits than they spared doubts, or only moved the doubt. So this is a stated limit. In every case the answer is true, as
[promise 5](../../docs/promises.md) defines it. Reads still have no bulkhead.

## Placement's part

On five real nodes whose disks took 150 ms a write, with no other fault, three floods from six payers left 319 to 1,319 transfers in doubt. Placement split and moved the busy ranges one after another,
for about 1.5 s each. With placement held off, or at 100 ms, none was in doubt. The machine was overloaded throughout.

A node now [counts as overloaded](bug-195-overload-feeds-itself.md) while calls wait and its log takes over 60 ms to sync, and [a hot payer's range](../hot-payers.md) stays whole. These are three runs of each build of
`benchmarks/flood.py 24 4000 150`, changed to have six payers. The two ran side by side on 16 cores of a shared machine, and the later one also has one round of syncs where the earlier has two.

| | Committed, thousands | `outcome_unknown` | `unavailable` |
|---|---|---|---|
| f52805e6 | 140, 111, 105 | 2,262; 2,327; 1,131 | 1,117; 722; 2,259 |
| With both rules | 200, 199, 213 | None | None |

`a_slow_log_overloads_a_node_once_commits_have_to_wait` tests the first rule.

## Tried and failed

Three more narrowings were built, and run on the flood of 30,000 at many moments. [admission.md](../admission.md) has the earlier attempts.

**Failing a prepare at once** if the node's replica of its range has heard no leader for 0.3 s. The attempt aborts, and its router tries again. That removed nearly all the doubt of
commits whose participant had died, and cost nothing with syncs of 1 ms. But on slow disks it mostly turned more commits into errors than it spared from doubt:

| Each sync takes | Floods | In doubt, participant dead | In doubt, leaseholder dead | Known to have committed |
|---|---|---|---|---|
| 400 ms | 30 | 4,096 to 0 | 18,387 to 18,344 | 584,417 to 551,887 |
| 500 ms | 50 | 33,889 to 0 | 62,836 to 55,904 | 914,541 to 832,510 |
| 600 ms | 20 | 47,243 to 234 | 147,948 to 134,607 | 213,320 to 197,762 |

**Refusing before the attempt begins,** on the same sign, saves the abort's sync. It comes after the look-up of the id, or a retry could not learn its outcome while a payee's range is down.
These are 20 floods for each row, on world seed 0:

| Each sync takes | In doubt, participant dead | In doubt, leaseholder dead | Known to have committed | Floods that left any doubt |
|---|---|---|---|---|
| 400 ms | 4,096 to 34 | 12,319 to 20,000 | 390,199 to 377,290 | 2 to 2 |
| 500 ms | 24,789 to 0 | 26,750 to 23,856 | 353,261 to 340,956 | 10 to 3 |
| 600 ms | 46,863 to 6,846 | 139,615 to 153,473 | 219,022 to 187,957 | 18 to 19 |

In all, 50,223 fewer transfers were in doubt, and 56,279 fewer were known to have committed. So it was dropped. The sign is also unsafe: a replica that is cut off, or was left behind by a move, hears no leader though its range serves.
Its node would refuse every payment into that range, with no flood at all. That was found by reading, and not run.

**Draining a range** before a split or a lease transfer: new commits wait until those under way have ended, or for three rounds of the log. More commits succeeded. But the range is
closed to new ones for longer, and doubt only moved:

| Each sync takes | Floods | In doubt | Floods that left any |
|---|---|---|---|
| 450 ms | 12 | 0 to 0 | 0 to 0 |
| 500 ms | 12 | 4,501 to 9,010 | 2 to 4 |
| 600 ms | 16 | 89,341 to 95,145 | 15 to 16 |
| 700 ms | 10 | 118,820 to 39,988 | 10 to 10 |

## Test

`commits_that_a_failover_left_in_doubt_do_not_wait_at_the_bulkhead` and `a_write_whose_copies_were_rejected_together_is_judged_by_the_wait_of_the_first`.
`a_retry_settles_each_transfer_that_a_flood_and_a_failover_left_in_doubt` in `crates/testing/sim/tests/floods.rs` took the place of an expected failure. With its syncs of 500 ms, 8 of 30
world seeds still leave doubt, so it runs its flood at up to 50 moments, until one does. Each retry must then get an outcome, and the payers' balances must match all the answers.

`a_range_without_a_majority_gives_a_clear_error_while_others_go_on` expected the needless doubt. It now expects `unavailable`, checks that the payment never
takes effect, and keeps its payment in doubt by a shorter deadline.

## Cost

After a failover, one account can have 16,384 commits under way on a node, or a quarter of all that a smaller node takes. A write that was rejected after more than half of its time is `unavailable`, where
one more try might have committed it. A call's id has seven bits for its copy, and one for the doubt.

## Attempts to break it

Fifty simulated floods, with and without relays, met a kill, a pause, a cut, 200 broken connections, or splits and lease transfers, with syncs of 1 to 700 ms.
Every transfer that ended `unavailable` or `overloaded` was looked up afterwards, and none had an outcome.

The expected failure had been given syncs of 800 ms. Those leave doubt with no fault at all, on most world seeds, so it no longer showed a failover. It has 500 ms again.

On real nodes with `--memory-mib 256`, a client marked 200,000 calls as in doubt, for one account and for 64. The node took no more memory than without the mark,
and another client's payments all committed. Nothing checks the mark, so any writer can take the larger room of an account.
It could take as much of the node by flooding eight accounts, and a node cannot know of a copy that went to another.
