# No timer adds traffic because everything is late

## The problem

On 400 nodes, 30 clients carried 60,000 transfers a second, and 5,000 clients failed 34% of the same load, with 26 million probes.
Bugs [970](bugs/bug-970-storm-after-a-silence.md) to [973](bugs/bug-973-sound-relays-are-blamed.md) show the causes on one machine. Each is a fixed timer that takes lateness for the fault of one node, and answers with more traffic.

## The options

The first two rows are from a tester's trial patch, which changed only the client.

| Option | Result |
|---|---|
| A budget alone | The storm of 970 ended after 10 s, and 2,438 requests had failed by then |
| Add to each timer the age of the newest answered call, and ping two nodes every 50 ms while that is over 40 ms | At most two requests failed. But a client with one slow request sends 40 pings a second, which for 5,000 processes is a storm of its own |
| Longer fixed timers | Not built. Every failover would pay, and a longer hold would still start the storm |
| Time-outs from the latency of calls, as TCP's | Not built. A commit can rightly take over a second on a wide clock, and a frozen node would then be left that much later |
| **Count a silence only against a later answer, and keep a budget behind that** | Chosen |

## The design

1. **A ping is missed only if some node has answered a call that was sent no sooner** (`routing/src/lag.rs`). If none has after 75 ms, two other nodes are pinged, and again at growing intervals. Those are first the silent node's fellow replicas, since they are in other zones.
   A node's or a gateway's answers from its own home do not count.
2. **Only pings raise the estimate of the round trip,** and any quicker answer lowers it. Timers are stretched to twice the part that distance does not explain, and not by it. So on a prompt network they are what they were.
3. **A caller that hears nobody leaves its calls where they are.** It holds new requests back, so that they still fail for certain, and lets them go with no probe when their node is heard.
4. **A call is sent again only if its own node has answered later ones.** Other nodes' answers would not do: one slow link would then get everything twice.
5. **One budget pays for what timers still send** (`routing/src/budget.rs`). A search's first probe is free while the lag is under 500 ms. Without that, 5,000 stale caches would need more than their tenth to leave one dead node of five.
6. **A pool lends its view and its budget to each router in turn** (`routing/src/pool.rs`). The caches stay apart.
7. **A library opens its next stream before it ends the silent one.** The new stream's headers are the later answer, so it needs no ping, and leaves a node as soon as before.

## Wrong guesses

- A second copy within the budget looked enough for a caller that hears nobody. But it would either send writes into a partition, and leave them in doubt, or resend all of them at the end of a hold. Hence the third point.
- A write that had been held back was judged by the last write's time, which included the hold. Four transfers then failed as a hold ended. That time is now cut to 250 ms when a suspect is heard.
- The simulator's first count of extra calls was 0.28 for one client. Those were the first copies of reads that had been held back.

## Measured

The scripts are in `tests/faults/storms`. They ran on a debug build, at a load average of 50 to 170. *Extra calls* are probes, look-ups, resends and pings, for each request, in the worst 5 s.

| | Failed, on 7d3d3572 | Failed, now | Extra calls, now |
|---|---|---|---|
| `storm.py` | 77 to 100% | None | 0.067 |
| `storm.py --share-nothing` | | None | 0.155 |
| `storm.py --clients 5000 --read-rate 30000 --room 0` | For 11 s or more | None | 0.34, from caches that were still cold |
| `cold_start.py` | All | None | 0.016 |
| `resend_loop.py` | 43 to 78% | None | Under 0.001 |

In the simulator, with 25 clients that share only their link, a hold of 2 s cost 2.7 extra calls for each read and never ended. It now costs 0.09, or 0.14 with relays. One client's backlog went from 2.0 to 0.008. 3,000 seeds passed.

A failover takes as long as it did. This is the longest wait of a payment in `crates/testing/sim/tests/failover.rs`, in simulated milliseconds, over twenty phases:

| The leader | Before | Now |
|---|---|---|
| Is killed | 292 to 378 | 292 to 375 |
| Is frozen | 320 to 373 | 322 to 373 |
| Can be reached only by clients | 320 to 375 | 320 to 375 |
| Loses power, with another zone | 315 to 378 | 319 to 374 |

A router that uses only one node gives it up 600 ms after it froze, as before.

Release builds ran alternately on a quiet machine of 32 cores, with five nodes at 300,000 transfers a second. Nothing failed.

| | 7d3d3572 | Now |
|---|---|---|
| The nodes' CPU seconds, in a calm run | 120.3, 121.9, 120.3 | 121.8, 119.5, 122.1 |
| The benchmark's | 39.9, 40.2, 39.9 | 39.7, 39.4, 41.9 |
| The worst second's p99 after a kill, in ms | 391, 414, 524 | 383, 432, 387 |
| After a pause | 381, 383, 381 | 432, 395, 434 |
| After a pause, with uniform transfers, eight times | 377 to 444, median 415 | 369 to 410, median 395 |

The first pauses look 50 ms worse. Under the standard mix much rests on which leases the paused node has, so the last row was run to tell, and shows no loss.

## What it costs, and what remains

- While every answer is late, a node that has really stopped is left later, in proportion.
- A caller that has heard nobody for seconds asks two nodes a second. So if its pings were lost, it can take a second longer to notice that the network is back.
- In a cluster with no relays, a cold cache still costs a probe for each few routes. In the first 5 s of `storm.py`, before its hold, that is 0.44 for each request. Those probes are paid from the budget once the lag passes 500 ms.
- A Rust client whose connection fails, or takes over 3 s to make, asks up to eight nodes for the members, at first four times a second, and every two seconds once that brings no news. No budget covers that.
- New clients that share nothing miss the target while they connect. Five hundred of them, on thirty nodes and a link with room for 25 times one client's bytes, failed nothing, but sent 0.75 extra calls for each request in their first 5 s.
  A connection that is slow to open probably looks like one silent node. A thousand, with room for five times, collapsed with a ping for each request. Pings are since paid from the budget once the lag passes 250 ms, and that run was not repeated.
- Each of a gateway's tasks has its own connections, and so its own view and budget.
