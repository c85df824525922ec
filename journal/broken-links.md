# Broken links

**Decision.** Nodes that share ranges pass each other's frames round a broken link, by link-state routing. A router that cannot reach a node calls it through one of that node's fellow replicas.

**Status.** In use.

**Prior art.** Alfatafta et al., "Toward a Generic Fault Tolerance Technique for Partial Network Partitioning" (2020); Andersen et al., "Resilient Overlay Networks" (2001); the indirect ping of Das, Gupta and Motivala's SWIM (2002); LEDBAT (RFC 6817).

## The problem

With one link cut among five nodes, 6.6% of transfers ended in doubt and 3.7% of reads failed, for as long as the cut lasted. Raft was content, since
each leader had a majority. But one end's prepares never reached the other's ranges, and every node said that it was well.

## Options

Only the last was built.

| | One link | A bridge or a chain | Left wrong |
|---|---|---|---|
| Move the leases off one end | Mends prepares | All leases must go to one node, and in a chain no node reaches all | That end's gateway, and its replicas, which fall behind. It needs the directory, which may be across the cut |
| Relay calls only | Mends calls | A chain needs several relays | The replica at the far end: no follower reads, a log that cannot be truncated, one vote less |
| Link-state routing among all nodes | Mends frames | Yes | Gateways and clients have their own connections. 400 nodes would have to probe 160,000 links |
| **Link-state routing in the cell, and detours in the router** | Yes | Yes | See below |

A cell's nodes already hear each other ten times a second, so finding its broken links takes no message, and a healthy heartbeat grows by one byte.
Everyone else needs only to reach *some* node of the cell. They find one when they need it, by pinging through two replicas at a time.

A router tries a detour only once it has given the node up, after 600 ms. Any sooner, and calls to a node whose admission queue is merely long would
go round that queue.

## In the simulator

A gateway on each node pays between all accounts, and reads two at a time. Zones are 2 ms apart. No request fails.

| Without relays, and with | The slowest request | The slowest from 2 s after the cut |
|---|---|---|
| One link | 637, 642 ms | 22, 29 ms |
| One link, in one direction | 636, 643 ms | 20, 28 ms |
| A bridge | 694, 672 ms | 29, 35 ms |
| A chain | 738, 731 ms | 26, 37 ms |
| Two zones, in two cells | 833, 1,024 ms | 20, 31 ms |

## On real processes

`tallydb lab drill broken-links --rate 40000`: five nodes and the generator on 12 cores of a busy machine. These are all four runs, of three builds.
No request failed in any, and the nodes named each shape.

| Commit p99 from 2 s after the cut, in ms | Load average 92 | 95 | 151 | 54 |
|---|---|---|---|---|
| Two zones cut from each other | **74** | 28 | 45 | 24 |
| A cut in one direction | 43 | 23 | 31 | 38 |
| A bridge | 44 | 39 | 33 | 29 |
| A chain | **101** | **61** | **126** | **112** |

The target is 50 ms, and the chain missed it every time. I blamed the four hops that a frame takes there, each through a node's thread, and thought of passing frames on
from the threads that read them. But a chain that had stood for a while had a p99 of about 35 ms, with spikes. The ends of the chain can lose their leases at the cut, and placement
was free to give them back, each time stopping a range for several trips along the chain. Placement now moves nothing for balance to or from a node that reports a broken link.

| On 8-core machines, commit p99 in ms | Two zones | One direction | A bridge | A chain |
|---|---|---|---|---|
| Before, 25,000 a second | 22, 20, 19, 18 | 18, 36, 17, 28 | 31, 21, 27, 19 | **101, 71, 84, 76** |
| After | 15, 18, 18 | 15, 34, 31 | 19, 38, 19 | 18, 35, 19 |
| After, 35,000 a second | 24, 22, 19 | 23, 46, 18 | **64, 93,** 25 | 23, 22, 20 |

The price is that both ends of a link that stays broken are left out of balancing. I did not find the cause of the two slow bridges.
[drills.md](drill-history.md#failover-and-broken-links) has three more runs.

## What it took besides

- **Only an answer shows that a link works.** A node's router took any frame for a sign of life, so with a cut in one direction it never gave up.
- **Calls are sent again when a path changes,** in either direction. Otherwise those lost before the detour began would wait 2 s.
- **Fragments are numbered by a hash of their frame.** Each connection had counted its own, and two paths to one node could have mixed two frames.
- **The simulator's old cuts stop frames by any path,** so that the scenarios which rely on them mean what they did. Breaking only a link is a new fault.

## A slow link

Twelve ranges catching up over a link of 4 MB/s once made a queue of 57 s, and 70 of 100 transfers failed. Raft's window is per range, and each
heartbeat response opens it further. Heartbeats overtake the queue, so they kept coming.

A cap on the bytes in the server's queue would drop entries that Raft then sends again, and is out of the simulator's reach. Instead the node keeps one
window for each peer, for entries that are committed already, and learns that the link has drained from a ping sent behind them. In the simulator, with
twelve ranges 50 MB behind on such a link, no transfer over it fails, the slowest takes 73 ms, and the peer catches up in 13 s. With the window taken out, all 100 fail. I did not try it on a real slow link.

## Left out

- A link that is slow, or loses only some packets, is not avoided.
- A detour is the shortest path, whatever the load on it. In a bridge, one node carries all that crosses.
- A relay forgets a scan after 30 s, which is a scan's default timeout, so one that takes longer cannot be made through a router's detour. At first it forgot every call after 2.5 s, which was [bug 78](bugs/bug-78-long-scan-over-a-broken-link.md).

## Pacing on detours

`a_chain` allows a read 50 ms through a chain of broken links. With relays its slowest took 48.5 ms, and 50.1 once heartbeats had grown by a few bytes. The same run took 40 ms without relays, so the
margin had gone to a large cluster's pacing: each message of the read waited up to 3 ms for its link. The cadence already stops waiting while frames take detours. Now the pacer's intervals fall to a third then.

| Slowest read with relays, ms | World seed 0 | Seeds 1 to 8 |
|---|---|---|
| 3 ms for each link | 50.1 | 33 to 46 |
| 1 ms while there are detours | 41.6 | 27 to 42, and less on each |

The cost is up to three times the packets from a cell that has a broken link. That was not measured on real nodes.
