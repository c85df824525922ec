# What the hostile mix waits for

**Decision.** An addition on a contended row settles as soon as its commit is implied.

**Status.** In use. It follows [scarce-money.md](scarce-money.md). The aim of a p99 of 30 ms is missed even in the simulator.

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

**Real nodes are much slower in a burst than that.** One run of 854b38cf on a quiet machine, which lacks the change below, had a p99 of 124 ms. Its calm seconds had 44 to 54, and those with a burst 121 to 154.
The slow transfers wait at their own rows: the p99 of the `locks` stage was 98 ms, and that of `replication` 29. A burst is four times the average load, at which the busiest session's thread is already 75% busy and the node's 60%.
My reading, which was not isolated, is that rounds take twice as long while those threads are full, and that a debit waits for up to four of them. So the must of 50 ms needs either cheaper reads of the past and of accounts' holds, or fewer rounds for each debit. No option here gave fewer.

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

## Wrong guesses

- That waiting for intents to *settle*, a round after they are certain, was most of the tail. It was a twentieth of it. In a burst the rows are closed most of the time, and a closed row already went by implicit commits.
- That a debit could keep its place in the timeline, and so never close the row. Its payee may stamp it later, and the debits behind it would then have fitted at their own timestamps. That is the livelock of [convoys.md](convoys.md).
