# Gaps between credits

**Decision.** A busy row near zero closes at once, pays what it can when it has drained, and declines the rest in a gap that it leaves below the next credits. A retry keeps its age. A contended row hears of commits early, and stays in one range with its records.

**Status.** In use. It builds on [convoys.md](convoys.md).

**Prior art.** Wait-die, from Rosenkrantz, Stearns and Lewis (1978), in which a restarted transaction keeps its timestamp; epochs, as in Calvin (Thomson et al., 2012); the implicit commit of CockroachDB's parallel commits (Taft et al., 2020).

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

On a busy machine it seemed to wait for the processor: at 37,500 a second the p99 of the `queue` stage was 50 ms, and that of `locks` 250. Five quiet
machines, and `tallydb check --print` to sort each transfer by its kind and its moment, showed two other things. One run each, in ms:

| | All, p99 | In a burst, p50: no pocket | Debits a pocket | Credits a pocket |
|---|---|---|---|---|
| Two threads in the generator | 140 | 75 | 92 | 99 |
| Six | 181 | 35 | 95 | 118 |
| Six, and no reads, holds or freezes | 77 | 16 | 30 | 36 |
| Six, with the changes of the next section, on fewer accounts | 108 | 32 | 66 | 67 |
| The same, with reads of the past at a low priority (not kept) | 104 | 28 | 61 | 62 |

- **The generator could not send its own bursts.** It had threads for the average rate. It now has them for the peak, which makes the load harder.
- **The slowest 1% nearly all touch one of the 64 pockets, and half of them are credits.** Each freeze, and each debit with no gap, kept the credits out
  for one more drain, without limit. A burst brings each pocket about 700 transfers and 440 other operations a second, 60 of them changes.

Credits that wait are also money that debits cannot have, which is the likely source of the mix's extra declines. But the count of declines is a poor guide: three
fifths are `account_frozen`, and runs of one build ranged from 3,600 to 4,100 a second.

## Fewer rounds of replication

A drain took two rounds of replication, and so did a transfer that had been turned away. Now:

1. **A contended row is told of the implicit commit,** when the client could be. Its escrow counts on the intent, which stays until the record is durable.
   A row asks for this in its vote, so other rows cost no message.
2. **A retry's first row says "admitted" at once,** and votes later with the others. An attempt with no staging record also tells of its abort at once.
3. **Writes that need the row to themselves go first** when it has drained, and not in their turn, which cost each a drain of its own.
4. **Credits are not kept out twice in a row.**

The hostile transfers' p99 in `tally-sim traffic`, in ms, at 10,000 a second (`pockets` 20,000, `knot` 4,000):

| | `hovering` | `--apart` | `declines` | `ping-pong` | `poor` | `pockets` | `wide` | `knot` |
|---|---|---|---|---|---|---|---|---|
| Before | 37 | 82 | 39 | 65 | 37 | 34 | 34 | 228 |
| Only 1 | 37 | 77 | 44 | 45 | 31 | 30 | 32 | 163 |
| Only 2 | 35 | 62 | 34 | 60 | 39 | 30 | 33 | 141 |
| **1 and 2** | 31 | 50 | 42 | 39 | 28 | 27 | 31 | 128 |

The rest were switches in work in progress, with 1 ms of jitter and syncs of up to 2 ms. The *burst* is `pockets` at 90,000 a second, with the hostile mix's holds and freezes.

| | Burst: p99; its credits' p99; declines | `--apart` | `ping-pong` | `knot` |
|---|---|---|---|---|
| Before | 124; 147; 7,107 | 92 | 68 | 428 |
| 1 and 2 | 85; 101; 6,282 | 59 | 50 | |
| 1 to 3 | 79; 88; 5,795 | 59 | 48 | 205 |
| **1 to 4** | 71; 72; 5,603 | 54 | 48 | 279 |
| And a gap for debits whose coordinator is elsewhere | 72; 70; 5,579 | 61 | 48 | 291 |
| And a gap of two fifths of a drain | 74; 75; 5,606 | 54 | 47 | 264 |
| And closing at three intents | 79; 81; 5,700 | 54 | 51 | 356 |
| And a debit that has waited counts as 10, 20 or 40 ms older | 80, 84, 76 | | 88, 89, 110 | |

## Real nodes were running another shape

On five machines `hovering` still had a p99 of 50 to 57 ms, and `ping-pong` of 85 to 153. I blamed gaps that were too short for a real network. Gaps that were 2 and
4 ms longer did not cure either, and took the hostile mix from 104 to 142 ms. A log of every drain then showed that `hovering` had no gaps at all, since its
debits came from another range. Placement cuts just before a hot key, and a payer's records lie just before its row. So within seconds a real cluster
turned `hovering` into `--apart`. A range now reports a contended payer by the prefix that it shares with its records, and the cut falls before both.
`ping-pong` then had a p99 of 63 and 59 ms. Two runs of `hovering`, on machines that had become slower, showed no gain.

Three runs also had one stall of 300 to 400 ms, about as long as an intent waits before it asks for its decision. I guessed that a decision was lost as a
lease moved, and had a closed row ask after 40 ms. Such stalls went on, so that was not kept, and their cause is unknown.

[drills.md](drill-history.md#scarce-money) has the figures on real nodes.

## What is left

- **`ping-pong`** still needs several rounds when both rows have money. One row can decline only while the other is kept from paying it.
- **A payer that grew hot before it grew poor** has been cut off from its records already. It gets no gap, and its debits are turned away once before they wait.
- **The median is higher** on a hovering account than before there were gaps, since it is closed most of the time.
- **With zones 30 ms apart** gaps gained `hovering` nothing: 342 ms, against 317. That was not measured again.
- An escrow that knows its intents' timestamps could take credits in the future, and never turn one away. I did not try it.
