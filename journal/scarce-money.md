# Gaps between credits

**Decision.** A busy row near zero closes at once, pays what it can when it has drained, and declines the rest in a gap that it leaves below the next credits. A retry keeps its age.

**Status.** In use. It builds on [convoys.md](convoys.md).

**Prior art.** Wait-die, from Rosenkrantz, Stearns and Lewis (1978), in which a restarted transaction keeps its timestamp; epochs, as in Calvin (Thomson et al., 2012).

## The problem

A debit on a busy account near zero waited for the row's intents, then for the row to drain, then for the debits ahead of it, and often for all
of that again behind another closure. And a transfer that was turned away came back younger, so between two such accounts it could starve.

A decline must be true at some timestamp, and a credit is known only a round trip after its own. So **a decline needs a stretch of timestamps
with no credits, as long as that round trip.** No design avoids it. What can go is everything else.

## What was chosen

- **Close at once** if the row has six intents and some are credits. Waiting for them first never settled anything.
- **Leave a gap.** When the row has drained, the unpaid debits wait 3 ms or so in the future, and the credits go in at once above them. Before, the
  credits were held until the paid debits had committed. A debit for which a gap was too short holds them back in the old way.
- **A retry keeps its age,** if it is a transfer that never waits while it has intents.
- **The row with the older waiter turns the other's credits away.** Two rows that paid each other in step were each paid before they could decline, for over 100 ms.
- **A prepare says whom it may wait for.** The coordinator's `Plan` decides that, and a row no longer has to be asked twice.

The hostile transfers' p50 and p99 in `tally-sim traffic`, in ms, for 1 s. Busy nodes began to work in time slots between the two, which took ordinary
transfers' p99 from 13 to 15.

| Shape, transfers a second | Before | After |
|---|---|---|
| `hovering`, 2,000 | 12, 43 | 16, 29 |
| `hovering`, 20,000 | 18, 52 | 21, 37 |
| The same, `--apart` | 13, 93 | 24, 87 |
| `declines`, 20,000 | 23, 48 | 23, 47 |
| `poor`, 20,000 | 11, 56 | 12, 46 |
| `ping-pong`, 10,000 | 26, 131 | 20, 67 |
| `pockets`, 40,000 | 12, 48 | 13, 52 |
| `neighbours`, 40,000 | 12, 32 | 13, 33 |
| `wide`, 10,000 | 12, 41 | 15, 35 |
| `knot`, 4,000 | 72, 287 | 65, 267 |

On five real nodes, on twelve cores of a busy machine, with traces of only the hostile half at 5,000 a second, one run each. The new build has other
changes too, among them a new storage engine. The p99, in ms:

| | `hovering` | `ping-pong` | `poor` | `pockets` |
|---|---|---|---|---|
| Before | 132 | 1,188 | 71 | 152 |
| After | 77 | 365 | 54 | 29 |

## Options that lost

Switches in work in progress, in the simulator. The p99 of the hostile transfers, in ms:

| | `hovering` | `ping-pong` | `poor` | `pockets` |
|---|---|---|---|---|
| Only the single prepare | 49 | 93 | 66 | 35 |
| Close at once, pay all that wait, and hold the credits until those are decided | 38 | 67 | 51 | 40 |
| A gap, after a first wait | 38 | 82 | 57 | 34 |
| A gap, closing at two intents | 35 | 55 | 51 | 36 |
| The same, and a debit that has waited passes every closed row | 35 | 54 | 56 | 36 |
| The same, and a turned-away transfer begins at its payer again | 35 | 62 | 61 | 36 |
| **A gap, closing at eight intents** (six was kept) | 34 | 55 | 45 | 34 |

Breaking the tie between two closed rows by key, and not by age, gave `ping-pong` 49 to 143 ms over seven rates, against 55 to 69.

Dropped on paper: stamping credits a whole round trip ahead, so that none need be held back. Their payers' floors would follow, and then everybody's.
And preparing a waiting debit's credits early, so that the row decides alone: between two scarce rows each transfer would wait for the one before.

## Wrong guesses

- That a longer gap is harmless. At two thirds of a drain, for debits whose coordinator is elsewhere, it took other accounts' p99 from 15 to 30 ms.
- That keeping a retry's age would cure starvation. It made one run 310 ms, since old transfers then passed both rows' closures.

## What the hostile mix waits for

The p99 of each stage at the leaseholders, as the upper bound of its bucket, in ms. The machine is the same, and one run each.

| Transfers a second | Client's p99 | `queue` | `lookup` | `locks` | `replication` |
|---|---|---|---|---|---|
| 4,000 | 49 | 2 | 3 | 10 | 20 |
| 12,000 | 118 | 2 | 10 | 50 | 35 |
| 37,500 | 347 | 50 | 50 | 250 | 75 |

Another run at 37,500 had a p99 of 719 ms, with 10.3 of the twelve cores busy on average. The mix's bursts are four times its rate, and so more than those cores can do. Every round of replication then takes several
times as long, and a scarce debit needs about three. So the slowest requests wait for rows, but the rows wait for the processor.

## What is left

- **`ping-pong`** still needs several rounds when both rows have money, and is far slower on real nodes than in the simulator.
- **A hot payer that is cut off from its records** gets no gap, and its debits are turned away once before they wait.
- **The median is higher** on a hovering account, since it is now closed most of the time.
- **With zones 30 ms apart** `hovering` gained nothing: 342 ms, against 317.
- A row could be told of a commit before its record is durable, which would take a third off every drain. I did not try it.
