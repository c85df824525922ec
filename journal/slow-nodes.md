# Slow nodes: judged by their peers, moved by the directory

**Decision.** Each node times its peers' answers to heartbeats, and reports two figures for each: a distance, and stalls. The directory judges a node by what most of its peers see, against what they see of each other.
It moves the leases of a slow node, and backs off before it returns them. Our sockets resend after 5 ms. This fixes bugs 196, 197 and 198.

**Prior art.** Huang et al., "Gray Failure" (2017), and Panorama (2018), for judging by observers. Envoy's outlier ejection, for the growing back-off and the limit on how many are ejected.

## The problem

A node judged only its own disk and clock. On 1053b3a0, at 3,000 transfers/s with a usual commit p99 of 18 ms:

| Bug | One node | Commit p99, ms | |
|---|---|---|---|
| 196 | Loses 2% of its packets; 20% | 202; 1,847 | Linux waits 200 ms to resend a lost tail, and a link is one connection |
| 197 | Runs for 30 ms in each 100; for 10, at 10,000/s | 85; 721 | It kept its leases, and `status` passed |
| 198 | Is cut off for 1 s in every 5 | 522 | It had leases again within 2 s of each return |

With no leases on that node the p99 was 17 ms, since no quorum needs it.

## What to measure

| Option | |
|---|---|
| The node's own signs: run queue, quota, retransmissions | One detector for each cause, and the next cause has none |
| The median round trip | Blind to a pause of 200 ms in every 2 s, which sets the p99 |
| The mean | The busiest node's ordinary queues weigh as much as that pause |
| A timestamp on every frame | Hundreds of samples a second, but work for each frame. A pause that matters meets a heartbeat anyway |
| **For each half second, the quickest answer and the longest wait** | The first is distance, which load hardly moves. The second, less the first and 20 ms, is a stall |

Stalls are summed, with a half-life of 5 s, and the longest is left out. So one pause or restart of any length moves nothing, and a second soon after it does. These options were reasoned about, and only the last was built.

Heartbeats were 100 ms apart, which is also the period of a CPU quota. Each peer would then meet a throttled node at one phase for good, and by arithmetic a quarter of such faults would go unseen. A busy node now sends them 90 ms apart.

## Who judges

We first meant to put each node's row in its heartbeats, and let a slow node shed its own leases, as one with a slow disk does. That is a second quicker. But it trusts the one node that is in trouble,
nothing would bound how many nodes step back at once, and it would refuse or undo an operator's lease transfer. The directory has every row already, and knows the load, so it moves each lease straight to the right node.
Each node repeats its verdict in its reports, so a new directory leader carries on from the last.

## Not moving

- A node must be four times as bad as the median of its peers, so a fault that hits most nodes moves nothing.
- An overloaded node with far more load than its peers is not slow. Its hot range would make the next node slow, and then the next.
- Probation is waived unless a majority is free of it, and is not overloaded.
- Stalls in the 2 s after an outage are excused. A node that catches up would otherwise turn one restart into two stalls.

## Backing off

A node at its CPU quota looks well as soon as it has no leases. A short first wait that doubles, 4 s and then 8 and 16, would let it hurt three more times in the first minute.
A long wait after each fault would idle a node that has been mended. So the minute counts from when the node *became* slow: one that stayed slow with no load, and then got well, is back in 10 s.

## TCP's least resend time

`TCP_RTO_MIN_US` is 5 ms on peer sockets, the gRPC port and the Rust client. Linux adds the measured round trip, so distance needs no other value. The HTTP port has 50 ms, since a client's kernel may delay
its acknowledgement by 40, and each answer to a quiet client would be sent twice. Quiet gRPC clients in other languages can cost that one packet, which we did not measure.

## Measured

`tests/faults/slow_and_far.py`, at 2,000 transfers/s of the standard mix, with each fault lasting 20 s. Each row is one run, on a machine that was shared and very busy, so compare only within a row.
Every answer was checked, no request failed, and no other node was ever called slow.

| One node | Each second's commit p99 before, ms | Seconds that felt the fault | The median second from 10 s on |
|---|---|---|---|
| Runs for 30 ms in each 100 | 41 to 90 | The first 3 | 52 |
| Sends 40 ms late | 20 to 38 | The first 3 | 53, and 63 once the fault had ended |
| Loses 20% of its packets | 59 to 461 | The first 4 | 45 |
| Is cut off for 1 s in every 5 | 42 to 134 | Those of the first two cuts | 56 |

In the simulator, no request takes 25 ms from 10 s on. A loss of 2% was not measured with the socket option. With the system's setting at the same 5 ms, its p99 was 16 ms in place of 202, on 1053b3a0.

## Tests

`crates/testing/sim/tests/slow_and_far.rs`, and `tests/faults/slow_and_far.py` on real nodes.
