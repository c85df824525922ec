# Forty machines again: what limits the standard mix?

**Status.** The questions and the guesses were written before the runs.

## The questions

[The last trial](ten-and-forty.md) failed 10 to 42% of 600,000 transfers a second, while most cores idled. [The merchant's pile](merchants-pile.md) and [placement](holding-still.md) were changed afterwards.
One machine cannot test those changes: forty nodes fill it at 20,000 transfers a second, its packets cost almost nothing, and no host starves one node at a time.

| Question | Smallest cluster that answers it |
|---|---|
| Does the standard mix now hold 600,000 a second? If not, which limit refuses, and where? | 40 machines of 8 cores, and 10 for the load |
| Relays or direct sending, for clients and for nodes? | The same |
| Each node commits only 15,000 a second. Do longer turns and fewer packets bring a transfer from 120 µs to 70? | The same |
| Do the leases that placement moves on busy hosts gain anything? | The same |
| How much of the p99 is the hosts' own? | The same, with a bare UDP echo beside the load |
| What do the three failures, a lost zone and 6,000 ranges cost at that rate? | The same |
| Do 400 nodes carry 150,000 a second from 5,000 clients, given enough sending threads? | The same, with ten nodes on each |

The hosts change from minute to minute, and a restart cools every row. So the first trial's build changes its settings every ten seconds, by the wall clock, and one run compares six variants in turn.

## Guesses, before the runs

- **Direct sending fails less,** since a call then depends on one starved machine fewer.
- **Most CPU is spent for each turn and each packet,** so doubling the intervals saves a third, and costs little latency on these hosts.
- **The windows of admission control refuse first.** They stop growing once a commit takes 60 ms, and here most do.
- **The tunnels limit 400 nodes.** Ten nodes send more packets than one machine's tunnel passes.
