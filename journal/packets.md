# Packets in a large cluster

**Decision.** Above 25 nodes, a call goes to the range's replica in the caller's zone, which forwards it in a frame that it was sending anyway. Sending is paced link by link.

**Status.** In use.

**Prior art.** Piggybacking, and batching on a timer in the spirit of Nagle's algorithm (RFC 896).

## The problem

Throughput for each node at 80 nodes was 46% of that at 20. Work is batched by peer. Cells keep replication to
four peers, but a transfer's other account and a read's client can be anywhere, so every node talked to all 79
others and to every pool of clients. On these virtual machines a packet out and one in cost about 80 µs, and a
machine's tunnel is one thread, which slows down past about 20,000 each way.

## What was tried

Uniform transfers, with 14 reads for every 3. Each row is one run of 10 or 15 s on 4-core machines. Their speed
changed from minute to minute: the first row, run again twenty minutes later at 3 ms and on a newer build, had a p99 of 68 ms. So trust
the packets and the medians more than the tails. The first table's builds had the simulator's probes compiled in.

| 20 nodes, 140,000 a second | Packets a second from a node | Cores busy | p50 / p99, ms |
|---|---|---|---|
| Direct, sending every 4 ms | 8,528 | 1.8 | 22 / 36 |
| Relays, 4 ms | 3,141 | 1.6 | 30 / 44 |
| Relays, 3 ms | | | 29 / 44 |
| Relays, 2 ms | 5,228 | 2.0 | 26 / 89 |
| Relays on a common timetable, 4 ms (c3d37ab) | 3,224 | 1.9 | 31 / 52 |
| The same, 3 ms | 4,288 | 1.9 | 29 / 57 |

| 80 nodes | Transfers/s | Packets a second from a node | Cores busy | p50 / p99, ms |
|---|---|---|---|---|
| Direct, 4 ms | 160,000 | 11,073 | 2.3 | 31 / 55 |
| | 320,000 | 14,994 | 2.5 | 40 / 80 |
| | 480,000 | 16,319 | 2.7 | 67 / 721 |
| Relays, 3 ms | 320,000 | 10,022 | 2.2 | 35 / 68 |
| | 480,000 | 10,567 | 2.5 | 37 / 69 |
| | 640,000 | 10,296 | 2.7 | 42 / 83 |
| **And one connection for each pair of nodes** | 160,000 | 7,161 | 1.7 | 31 / 65 |
| | 480,000 | 8,331 | 2.3 | 37 / 80 |
| | 800,000 | 8,253 | 2.7 | 49 / 128 |

The direct runs had one pool of clients on each load machine and a 4 ms tick, which is what suits them. The others
had two pools and 2 ms.

## What was chosen

**A call goes to the range's replica in the caller's own zone, which passes it to the leaseholder.** That second hop
rides in a frame that replication was sending anyway. A node then talks to its zone and its cell: 19 peers of 79, or
83 of 399. A pool of clients talks to one zone. Nodes and clients use the same code, in the router, and the route
already names the replica, so there is no overlay to keep.

- Only a request's first copy is relayed. Any trouble sends the next one directly, and the relay is avoided for a
  second. A killed relay costs a call one more round trip, and a frozen one 300 ms.
- The relay is in the node's state machine, not the transport, so the simulator covers it: two seeds in five use it.
- Frames may be repeated, but a client counts on a write that was refused never taking effect. So a leaseholder
  takes each of a relay's ids at most once. At first it took them only in rising order, which cost a call that was overtaken a retry.
- It adds about 8 ms to a commit, so it starts above 25 nodes (`RELAY_ABOVE`). That is between the two sizes that
  were measured, and no better founded than that. Such clusters also send every 3 ms unless told otherwise. Smaller
  ones keep sending at once, since pacing only pays where packets are dear.

**Two nodes share one connection.** With one each way, TCP had no data to carry its acknowledgements, and sent them bare.
I expected a third fewer packets, and got a fifth.

## What failed, or was not built

- **A common timetable.** All nodes sent across zones at the start of each period by their clocks, and within their
  zone two thirds of the way through, so that a relayed call would always find a departure just ahead. On paper that
  saved 4 ms or more. It saved nothing: under load a round trip within a zone took 2 ms, where I had assumed under 1,
  which is too slow to make the connection.
- **An overlay of opaque parcels in the transport** needs its own failure detector, and a second mechanism for clients.
- **Clients that call only a few nodes** move their packets to those nodes, and save none: each leaseholder still hears
  from every one of them.

## Fewer waits

A relayed transfer waits for a node to send nine times, and six of those are on links within a cell. Those are 4 of a node's 23 links, yet all were
paced alike. Sending forwarded calls at once was ruled out on paper, at over 20,000 packets a second. Now mail leaves in rounds 1 ms apart. The cell's
links take part in every round, and any other rests for 3 ms after it has sent, so a quiet one hardly waits.

| | All links every 3 ms | Each link apart |
|---|---|---|
| Simulated, 400 nodes: commit p99 | 40 ms | 18 ms |
| The same: frames a second | 289,000 | 263,000 |
| Simulated, 30 busier nodes: commit p99 | 37 ms | 24 ms |
| The same: frames a second | 51,000 | 98,000 |
| 80 machines, 160,000 a second: p50 / p99 | 26 / 36 ms | 21 / 32 ms |
| The same: packets a second from a node, and cores busy | 7,100, 1.5 | 9,600, 1.7 |

The simulated rows include the change to [routing](routing.md#clients-that-need-learn-nothing), which took searches out of their tails. I had blamed the
waits for a p99 of 55 to 65 ms on 80 nodes. But the old build had 36 on this set of machines, so most of that was the other set's noise.

## What is left

Peers still grow with the zone, a fifth as fast. At 400 nodes and the design load each has so little to say to each
of its 79 that batching hardly happens. A third level would bound that, at another two hops for each call.
