# Scarce money

**Decision.** A debit that may not fit joins its row's wait queue, and can close the row to later attempts until it has an answer. A transfer that would wait while it has intents on other rows aborts, and retries with the scarce row first.

**Status.** In use, with the changes in [scarce-money.md](scarce-money.md).

**Prior art.** Wait-die, from Rosenkrantz, Stearns and Lewis, "System Level Concurrency Control for Distributed Database Systems" (1978); Blasgen et al., "The Convoy Phenomenon" (1979).

## The problem

The hostile mix had a p99 of 111 ms at 37,500 transfers a second, and collapsed at 60,000. We blamed transfers with
several debits, which held a busy account while they waited for a nearly empty one. To see the protocol's delays
without the machine's, `tally-sim traffic` now offers such loads to five simulated nodes. Half of the transfers have the
shape, the rest are ordinary, and each comes with a strong read. Zones are 2 ms apart and ε is 4 ms. With plenty of
money, a transfer's p99 is 13 ms there, and a read's 21.

It showed those convoys, and something worse, which takes only plain transfers.

**A busy account near zero could never decline.** A credit stamped at t is known to have committed some 8 ms later, and
only then can a debit spend it, at a later timestamp. So at every timestamp the balance includes the last 8 ms of credits.
A waiting debit always found that it would have fitted, tried again, and found the money gone. If more was asked than came
in, the queue grew for as long as the load lasted.

## What was chosen

**Closing the line.** A debit that has waited once in vain holds back every later attempt on that row, credits too. The
intents drain, as many debits as fit are admitted, and once those are decided the rest are declined, at a timestamp at
which that is true. Earlier attempts still pass, so two closed lines cannot wait for each other. Freezes had a queue of
their own for the same purpose, and now use this one.

**Never waiting while holding.** A row turns back a transfer that would have to wait, unless it is known to hold nothing. The
coordinator aborts, and at once starts an attempt that prepares that row first and alone. There is no timer, and the
client is not involved. No message changed: a row turns an attempt back only once, so asking twice means "I can wait".

Both only delay or abort, which was always allowed, and the rules for admitting and declining are untouched. What is new to
the commit protocol is a row in another range that is prepared before any claim. `crates/testing/model-check` has that.

| Shape, transfers a second, for 1 s | Before (60e4dd5): p50, p99 | After (787383f) | Reads' p99, before and after |
|---|---|---|---|
| `hovering`, 2,000 | 12, 345 ms | 12, 44 ms | 20, 20 ms |
| `hovering`, 20,000 | 12, 967 | 17, 54 | 33, 21 |
| `declines`, 20,000 | 336, 1,076 | 24, 48 | 49, 21 |
| `poor`, 20,000 | 11, 545 | 11, 53 | 29, 20 |
| `ping-pong`, 10,000 | 417, 1,879 | 28, 102 | 21, 20 |
| `pockets`, 60,000 | 12, 133 | 12, 68 | 80, 23 |
| `neighbours`, 60,000 | 12, 138 | 12, 59 | 66, 23 |
| `knot`, 4,000 | 1,377 of 2,000 missed their 5 s | 98, 382; none failed | 567, 25 |
| `hot-payer` and `retries`, 20,000 | p99 13 and 11 | the same | the same |

On five real nodes, a trace like `poor` at 10,000 a second had a p99 of 151 and 112 ms before, and 60 and 83 after, alternately, at load
averages of 23 to 30. The hostile mix at 15,000 a second showed only the machine: in five pairs of runs on twelve shared cores, at loads up to 64,
142 to 1,054 ms before and 60 to 1,146 after. Every answer was checked, and no transfer failed.

## Options that lost

The p99 of the hostile transfers, and then of the reads, in ms. These were switches in work in progress, and were not kept.

| | `hovering` | `poor` | `pockets` | `knot` |
|---|---|---|---|---|
| Lines close; a holder waits for older attempts, and 5 ms for younger | 53, 29 | 56, 31 | 75, 76 | 672, 285 |
| The same, but it waits 30 ms for younger | 53, 29 | 56, 31 | 76, 100 | 1,129, 503 |
| The same as the first, but a line closes at the first wait | 144, 114 | 146, 133 | 85, 94 | 551, 211 |
| The same as the first, but a drained line is served by age, not declines first | 63, 32 | 90, 47 | 108, 91 | 1,110, 324 |
| Debits give way at once; credits wait behind a closed line | 52, 29 | 55, 30 | 64, 43 | 393, 109 |
| The same, but a line closes only after 20 ms | 54, 29 | 60, 39 | 64, 40 | 250, 99 |
| **Credits give way too** | 54, 21 | 55, 19 | 68, 23 | 455, 25 |

Dropped on paper: taking debits one by one in key order, which costs a round for each and can deadlock with a closed
line; stamping credits in the future to leave a gap, which needs a guess at the round trip and a second floor; and
spending credits that are still undecided, which makes aborts cascade.

## Wrong guesses

- That patience helps, because most waits are about to end. The less of it, the better everything was.
- That credits giving way would livelock two accounts that pay each other. It cost them nothing, and freed every reader.
- That giving way needs no tie-break. Two transfers that each led with the row that the other needed swapped rows in step, for
  over 100 ms. A scenario found it. Now a coin decides whether the lower row stays the lead.
- That a vote for an attempt that has given way is worthless. A refusal is not: 200 transfers that another row would decline took 2.7 s to file past
  one scarce account, and take under 0.1 s now that the refusing row leads their next attempt. A random seed found it, after all the shapes above had passed.

## What is left

- **Money goes round once a round trip.** Two accounts with twenty payments between them commit about 1,300 a second, and
  decline the rest, truly, where a single machine would have paid most of them.
- **A wide transfer's credits do wait while it holds rows,** since it might never find all its lines open at once.
- **With zones 30 ms apart** the same delays are six to fifteen times as long. `knot` at 400 a second is then more than can
  go round, and 3 of its 600 missed their deadline.
- **A hot payer that is cut off from its records** learns only by giving way that it should lead. `hovering --apart` has a p99 of 82 ms.
- **One hot account that is debited** is slower on real nodes than one that is credited, but not here. So that is not a wait
  in the protocol. Its transfers' ids all lie beside it, and one node's thread coordinates them all.
