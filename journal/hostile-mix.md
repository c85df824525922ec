# What the hostile mix waits for

**Decision.** An addition on a contended row settles as soon as its commit is implied.

**Status.** In use. It follows [scarce-money.md](scarce-money.md). **The must of a p99 of 50 ms is missed: real nodes take about 100.** The simulator, whose nodes take no time to compute, misses it too.

## The problem

At 37,500 transfers a second the mix had a p99 of 102 ms on a quiet machine, and its seconds alternated between 60 and 115.

`tally-sim mix` now offers the same transfers, holds, freezes and strong reads to simulated nodes, which take no time to compute. With up to 1 ms of jitter, a bystander takes 15 ms there, as the median transfer does on real nodes. The p50, p90 and p99 were, in ms:

| | Between bursts | In a burst |
|---|---|---|
| Touches no nearly empty account | 15, 17, 19 | 15, 17, 19 |
| Credits one | 16, 24, 33 | 24, 44, 63 |
| Debits one, and is paid | 16, 28, 42 | 28, 46, 65 |
| Debits one, and is declined | 13, 29, 41 | 24, 44, 62 |
| Has several debits | 21, 35, 54 | 33, 53, 69 |

Over all, the p99 was 46. **So the protocol's tail is three times a plain commit:** a drain of the row, the commits of the debits that were paid, and the transfer's own. Whatever slows a plain commit counts three times.
With 3 ms of jitter a bystander takes 22 ms, and the p99 is 76.

Those figures, and the next table's, are with all the nearly empty accounts in one range. [Real nodes take over twice as long.](#why-real-nodes-are-slower)

## Options

Switches in work in progress, one run each. The p99, in ms:

| | All | With 3 ms of jitter | Several debits, between bursts |
|---|---|---|---|
| Before | 46 | 76 | 54 |
| **Settle on an implicit commit** | 44 | 68 | 48 |
| Judge an open queue again at every decision | 46 | | 48 |
| Both | 44 | | 47 |
| The first, and close a queue at 3 intents | 44 | | 50 |
| The first, close at 12, and stay contended for 2 s | 43 | | 44 |
| The first, and let a transfer wait for older ones while it has intents | 46 | | 46 |

[The patch](patches/hostile-switches.patch) has the switches. In `tally-sim traffic`, the chosen one took the hostile transfers' p99 from 63 to 43 ms for `ping-pong`, from 34 to 31 for `pockets`, and from 31 to 29 for `poor`. It left `hovering` as it was, and **took `knot` from 218 to 249.**
Such a version is spelled out in the log, since its lock stays.

## Why real nodes are slower

With no steal, real nodes have a p99 of 98 to 103 ms on a million accounts, and had 112 in one run on 5 million. Runs of 124 and 137 ms had been read as a step back from 102. A core or two of steal does as much to one build,
but the builds were not compared in turn. A debit waits for the same three to four rounds as in the simulator, and three things lengthen them.

| `tally-sim mix`, in ms | A bystander's p50 | The p99 of all |
|---|---|---|
| The nearly empty accounts in one range, as above | 15 | 44 |
| **Spread over ten ranges,** as placement does within seconds. The simulator now does so too | 15 | 57 |
| And 2 ms of jitter | | 70 |
| And 2.5 ms, two seeds | | 78, 84 |
| The same, with six of the 64 cut off from their records | | 90, 92 |
| Spread, with 3 ms | 22 | 87 |
| Real nodes | 13 between bursts; 18 in one, with a p95 of 28 | 101 |

1. **A remote intent lasts two hops longer than a local one.** In the simulator a local debit was decided after 10.5 ms, and a remote credit after 14.3. A drain waits for the slowest. And two in five batches that left a debit unpaid had no gap, because of a remote debit.
2. **A burst lengthens every hop.** The busiest node's thread is then 80% busy, and a session's 86 to 97%. At half the rate the real p99 is 54 ms.
3. Some accounts may be cut off from their records, since too few samples name any one of them. That was not seen on real nodes, and preventing it gained nothing there.

Real nodes, with a million accounts, for 12 or 14 s. Each figure is one run, with its steal in cores. All were verified, and nothing failed.

| Change | Commit p99, ms (steal) |
|---|---|
| None | 101 (0.3), 98 (0.0), 114 (1.0) |
| Eleven senders in place of six, as in the next eight rows | 103 (0.1) |
| Two threads for sessions | 108 (0.4) |
| A node is never strained, and so takes no long turns | 100 (0.0) |
| The same, and a turn takes at most 400 calls | 88 (0.0), but reads' p99 rose from 64 to 88 |
| A turn waits 2.5 ms for the tenures that it has lent, and not 1 | 103 (0.1) |
| Tenures are lent from 64 inputs on, and not 192 | 109 (0.2) |
| Reads of the past at a low priority | 100 (0.0) |
| No gaps | 134 (1.6) |
| Gaps of 45% of a drain, and not 25% | 123 (1.3) |
| [Ranges split only between accounts](patches/splits-between-accounts.patch), as in the next two rows | 95 (0.1), 126 (2.4) |
| A closed row is served when three intents are left, with gaps of 6 ms and for remote debits too | 110 (0.5), 112 (1.1) |
| A closed row is served after 15 ms, whatever is left, with gaps of 5 ms | 109 (0.2), 124 (0.7) |

So it is not the generator, long turns, lent tenures or reads of the past. **None of these was kept.** [A patch](patches/hostile-burst-switches.patch) has the switches.
The last two gained a tenth in the simulator, with 2.5 ms of jitter: 74 and 72, and 70 and 75, against 78 and 84. Paying the smallest debits first, closing at 3 or 12 intents, and staying contended for 2 s each moved its p99 by at most 5 ms of 70.

The must needs fewer rounds for each debit, and no option here gave fewer. One is untried: an attempt with a staging record could tell its rows of an abort before that is durable, if a row that a recovery has asked ignores such news.
It changes the commit protocol, and in the simulator's trace aborts ended few of the accounts' drains.

## Wrong guesses

- That waiting for intents to *settle*, a round after they are certain, was most of the tail. It was a twentieth of it. In a burst the rows are closed most of the time, and a closed row already went by implicit commits.
- That a debit could keep its place in the timeline, and so never close the row. Its payee may stamp it later, and the debits behind it would then have fitted at their own timestamps. That is the livelock of [convoys.md](convoys.md).
- That the simulator had the benchmark's shape. It kept the nearly empty accounts together, which hid a quarter of the protocol's own tail.
