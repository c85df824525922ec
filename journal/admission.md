# One admission control

**Decision.** Calls wait in one place, inside the node, with a lane for each class of call and a bulkhead for each account. What has waited for a second is refused.

**Status.** In use, with its fixed counts [sized by delay](admission-by-delay.md). It replaces the three queues of [the-tail.md](the-tail.md).

**Prior art.** CoDel and FQ-CoDel (RFC 8290); stochastic fair queuing (McKenney, 1990); bulkheads (Nygard, "Release It!", 2007).

## The problem

A gateway's queue, the inbox's permits and the node's queue each held calls back, with their own limits. The first two were in the
server, so the simulator never ran them. Reading them together showed more:

- Pings and reads waited in the same queue as writes, so a node that was only holding writes back could be taken for dead.
- The only bound on commits under way was a window of prepares, which forgets those that a later call has overtaken.
- One account's flood stood in front of everybody else.

## What was chosen

**Lanes.** Control calls, reads, commits on idle accounts and other writes each have a first-in, first-out lane, and share a turn
equally. Every client is treated alike: a call may wait for a second. Once one has timed out, the lane is kept short until the refusals stop.

**Bulkheads.** One account may have 2,048 commits under way on a node. A commit stops counting after 500 ms, so that a busy payee
whose node has died is waited for and not refused.

**Exact doubt.** The router used to be in doubt for good once it had given up on a copy. It now keeps a bit for each copy, and a late
rejection clears it. It does not send a write whose answer would come after the deadline, and a batch starts no item in the last third of
its time. A coordinator stops retrying a contended transfer after 1.2 s.

**Weight** is not cached. It no longer visits a transfer's legs, so it costs the same for a payroll as for a plain transfer.

## What it did

Five nodes and the clients on twelve cores of a busy machine, one run each. Clients send batches of 5,000 transfers over HTTP for 8 s, and
rest for a second after a refusal. Thousands of transfers:

| Flood | Build | Outcome | `overloaded` | `outcome_unknown` |
|---|---|---|---|---|
| 160 clients, 200 scarce accounts | Three queues | 1,046 | 464 | 90 |
| | One queue, with bulkheads | 823 | 648 | 129 |
| | And exact doubt, and the lane for idle accounts | 1,144 | 433 | 0 |
| 160 clients, one payer | One queue, with bulkheads | 365 | 2,082 | 334 |
| | And exact doubt | 472 | 2,893 | 0 |
| 48 clients, one payer, syncs of 200 ms | The same | 26 | 913 | 1 |
| 96 clients, 4,000 accounts, syncs of 200 ms | One queue, with bulkheads | 197 | 946 | 2 |
| | And exact doubt, with shorter leases (two runs) | 176; 184 | 661; 693 | 108; 76 |

A lone client on two other accounts was refused in 53 of 116 tries during the scarce flood, and in 2 of 165 with the lane for idle accounts.
During the payer's flood 8 of its 119 tries still failed; I did not find out why.
The standard mix at 50,000 a second took 169 µs of processor time a transfer before, and 163 with the one queue, which is within the noise.
In the simulator, 160,000 transfers at 200,000 a second, with stalls of 250 and 150 ms, had none refused. Its nodes take no time to compute.

A gateway that is starved can answer part of a batch with `unavailable`. On one core, a million transfers in 100 batches got only outcomes and `overloaded`. But when the process was also stopped for
200 ms of every 220, up to 6% were `unavailable`. All 17,597 that were traced had reached the router in time, and waited until their deadline while it looked for a leaseholder. None had been sent.
That is what `unavailable` means, so it was left.

## Options that lost

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Fair queuing by account, always | After a short stall a busy merchant's calls would wait until the whole backlog had gone, and they are 30% of all writes |
| A short timeout as soon as the queue has stood for 300 ms | A few batches at once make such a queue, and deserve no refusal |
| One window on all open commits | A dead participant fills it |

## Wrong guesses

- That one queue would end the doubt. It made it no better. The refusals were prompt, but came after the router had given up on their copies.
- That the last answer to any write tells how long writes take. An operator's move of a replica is a write too, and takes seconds.

## When every disk is slow

The flood over 4,000 accounts with syncs of 200 ms still left up to 11% in doubt. I meant to have each range finish its commits before it closes for a change. The nodes'
logs showed that the changes themselves were needless. Disks turn slow a moment apart, so the first node to notice called itself unfit, and gave its leases to nodes that were about to do
the same. Nearly every range changed hands, and placement then split the busy ones, though no node could have taken a half.

A node whose peers' disks are as slow as its own now keeps its leases, and only takes no more. Placement makes no split for load while no node is fit.
With `benchmarks/flood.py 96 4000 200`, on 8-core machines:

| | Runs | Committed, thousands | `outcome_unknown` |
|---|---|---|---|
| Before | 3 | 167, 201, 238 | 0.08%, 11%, 0.03% |
| After | 9 | 263 to 285 | None |

## Relays and streams

A relayed commit now takes its permit at the leaseholder's bulkhead. It skips the lanes, having been through the relay's. Its router takes `crowded_account` as final, since a second
copy would go ahead of those that wait.

One token could take all 128 streams. A fixed share would be too small for a cluster with one application, so a token gets another stream while it has fewer than three for each
that is free (Choudhury and Hahne's dynamic threshold, 1998). That is 96 for the first greedy token, and 24 for the second. A node without tokens cannot tell clients apart.

## What is left

- **A split or a lease transfer that does happen on very slow disks,** by an operator's order or for size, still interrupts the range's commits, and can outlast their deadline.
  A range could finish its commits before it closes.
- **A lasting overload now waits for longer before it is refused:** a second, where a Rust client's calls used to be refused after 300 ms.
- **Reads have no bulkhead.**
