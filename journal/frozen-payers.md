# A frozen payer does not get a merchant's other credits refused

**Decision.** Behind a stalled coordinator, credits pile up as far as the node has memory. A row that is being read also settles past the straggler, and keeps its intent until the record is durable.

**Status.** In use. It replaces the passage of reads in [merchants-reads.md](merchants-reads.md), whose votes stay.

## The problem

On forty machines at 600,000 transfers a second, the commonest refusal was `range_intents`: 944,000, from five nodes. A range took 180,000 intents that could not settle, which was one second of the merchant's credits.

## What holds the oldest intent

This was found by reading the code and the workload, and then staged in the simulator. No intent was recorded on the forty machines.

- **The standard mix never reads its merchant.** So its row was never watched, and every vote was firm. The oldest intent is then simply a credit whose coordinator has stalled, until that resumes or a successor has recovered the attempt.
  My first guess had been that revocable votes were failing to help. They were never in play.
- **A watched row did no better.** Its reads passed a confirmed credit, but versions did not, since a settled intent was removed and a recovery must still find it. Some credit is always between its confirmation and its decision.
- Passing reads walked the whole pile at every tick, on the node's thread.
- The readers that waited at a row counted towards the same 180,000, and then got its credits refused as `crowded_account`.

## Options

A version has a running total, so it needs the fate of every earlier intent. A firm credit may have been acknowledged. No rule at the row can settle past that.

| Option | Verdict |
|---|---|
| Write later versions with provisional totals, and mend them | Not built. The engine never rewrites a version, and the pile would have to be kept to mend them |
| Make every credit to a busy row revocable | Not built. It costs two more messages and a round trip for 30% of all transfers. Retries, pinned votes and inherited intents would still be firm |
| **Settle a confirmed credit, and keep its intent** | Built, for watched rows. It needs no new message and no change to the log |
| **Let the pile use the memory that the node has set aside for it** | Built. It helps whatever the vote was |

**Settling early.** A successor cannot see that an inherited intent has settled. It need not: until it learns the decision, it treats the intent as undecided, and the true state is the one in which the intent aborts.
A commit at or below the row's newest version must then have settled, since nothing settles past an undecided intent. I first meant to compare the *prepare* timestamp, which needs no decision. That is wrong:
an intent that is known to commit later has moved on in memory, and others settle above its prepare timestamp meanwhile.

One rule of the escrow had to change. It cleared `exclusive` whenever any intent went, since an exclusive intent was the only one. A successor can now inherit a settled credit beside one.

**The limit.** A default node has room for a million intents, which is over 2 s at 450,000 credits a second. A row that has been stuck for 1.5 s is an outage and no stall, and still stops at 180,000,
since a successor must ask about every intent that it inherits. Waiting readers no longer keep credits out.

## Checked

In the simulator two payers each credit the merchant 1,000 times a second, and one is frozen or stalled for a second (`crates/testing/sim/tests/stragglers.rs`). With the fixed limit lowered to 100, no credit is refused.
If the merchant is read, its range has under 50 locks after 280 ms, and otherwise over 250.

The commit model already counts a confirmation as telling the client, and has no running totals. So it was not changed, and says nothing of a successor that skips a settled intent. The seeds do, and so do scenarios in which its lease moves, its range splits, or its cluster is recovered.
If a recovery loses the payer's staging record, the intent aborts and the version stays. `recover verify` then counts that credit as torn (`crates/testing/sim/tests/recoveries/torn.rs`).

On real processes, `benchmarks/frozen_payer.py --rate 30000 --freezes 6` froze six of 25 nodes in turn, two of them replicas of the merchant, while eight clients read it. All 690,000 credits committed, no node refused any, and every answer was verified.
**That run does not tell the builds apart.** The old limit needs about 180,000 credits in one failover, which the shared machine could not offer, and b775d714 refused none at 10,000 a second either.

## How many credits one account takes

Five nodes of 1ea4ec2e on a quiet machine of 32 cores, with `--workload hot-payee --no-reads`, one run each:

| Offered/s | Committed/s | Commit p50, p99, ms |
|---|---|---|
| 300,000 | All | 26, 86 |
| 450,000 | 312,000; the rest were `crowded_account` | |

That covers the 180,000 of a standard mix at 600,000 transfers a second, and **misses the 450,000 of one at 1.5 million.** It was not run with reads of the account, which add a confirmation to each credit from another cell.
The busiest tenure's thread was 63% busy, and no node's thread over 40%. My reading, which was not isolated, is that the merchant's tenure is the limit: it runs one batch at a time, and idles while the node takes it back and lends it again. The bulkheads then refuse by delay.

Three small changes followed. An intent now commits in place in the timeline's B-tree too, settling prefetches the next intents, and a run of inputs for one row looks it up once. On a starved machine the harness put the merchant's share of all tenures' time at 0.108 before and 0.104 after, which is within its noise.
Testing a tenure's span by two cached ranks saved 400 of its 21,000 instructions for a transfer, and no time that could be seen. The rest of the profile is flat, and mostly misses of the cache.

**Not built:** letting a lent tenure take further inputs without coming home, and combining one node's credits to a row into one intent with many timestamps. The first should come first, since it changes no protocol.
