# Failover in under half a second

**Decision.** A lease lasts 0.4 s, and grows to 1.2 s while heartbeats are late. A lapse suspends a tenure and does not end it. A busy node says so from another thread. A node asks for no promise that it could not hear.

**Status.** In use.

**Prior art.** Chen, Toueg and Aguilera, "On the Quality of Service of Failure Detectors" (2002); Dadgar, Phillips and Currey, "Lifeguard: Local Health Awareness for More Accurate Failure Detection" (2018); CockroachDB's store liveness, which is the option that was not built.

## The problem

A failover took 1.2 s, and 2.1 s for a node that could send but not receive. The wait is the lease. Shorter timers alone gave 431 ms in the
simulator, but then any stall of 280 ms cost a lease, and real turns of the node's thread [have taken 528 ms](stalls.md).

## Options

| | Failover | What costs a lease | Price |
|---|---|---|---|
| As it was | 1,220 ms | A stall of 820 ms | |
| Every timer cut, with a heartbeat each 40 ms | 431 ms | A stall of 280 ms | 2.5 times the heartbeats |
| An adaptive lease alone (reasoned) | The same | The first long stall, which nothing foretells | |
| Leases by pair of nodes, renewed on a thread of their own (reasoned) | The same | A stuck thread, after 1.2 s | Promises made outside the thread that changes terms: a second protocol in the part that must not be wrong |
| **Chosen** | 446 ms | A stuck thread, after 1.2 s. A pause of one whole process, after 0.2 to 0.3 s the first time | No heartbeat more |

The last row separates two things that the lease had done at once. The *promise* must be short, since a successor waits for it. But whether to
look for a successor at all is only a judgement, which safety never rests on. So the other thread promises nothing, and only gives advice.

1. **A busy node says so.** When a frame has waited 50 ms for the node's thread, the task that reads frames answers `Frame::busy`. Followers put
   off their campaigns, and leaders their stepping down. It needs no timer, so an idle node pays nothing. The *receiver* stops listening 1.2 s after
   the last real heartbeat, so a node must still make progress.
2. **A node does not hold its own stall against its peers,** or against its disk. A pause of a whole machine then costs no lease.
3. **A lapse suspends the tenure.** Its calls queue, and answers that it asked for are held. If a quorum renews the lease in the same term, nobody else
   has led, and to the tenure it is as if the process had paused. Without this, the first two would save the term and still lose the lease.
4. **The lease adapts,** to twice the longest recent wait for a quorum's answer, which is halved every seven seconds. Waits up to 200 ms change nothing.
   This is for what the others miss: a process that is starved as a whole, or a slow network.
5. **A jump of ε renews the leases at once.** The clock's `latest` can leap past the lease's end, which now suspends the tenure for one round trip.

## A node that cannot hear

Such a node went on asking for its lease, and sending entries, until it stepped down. Only then did its followers' timers begin. Now entries from a
known leader do not reset the election timer, and a leader sends a peer only empty heartbeats while that peer is not answering.

| In the simulator, ε = 4 ms, the slowest transfer over 20 runs | |
|---|---|
| Killed, frozen, cut off, mute, or two zones without power | 421 to 430 ms |
| Deaf: no promise is asked of a peer that has been silent for 150 ms | 519 ms |
| **Deaf: nor of any, if entries wait and no frame has come for 25 ms** | 446 ms |

A wrong suspicion costs one round trip, so it can be that eager. A leader that has stepped down for want of a quorum also redirects calls at once.
It used to keep them for an election that it would be the last to hear of.

## Routers

A router gave a silent node 600 ms, which was now longer than the failover. Shorter pings would take an overloaded node for a dead one, and turn
refusals into `outcome_unknown`. So the pings are as they were, and after 300 ms the router asks two other replicas about one of the node's ranges.
It gives the node up early only on the news that the range has another leader.

## What a restarted voter assumes

The longest lease, whatever the leases in use were: it cannot know them. The model now lets each heartbeat ask for any duration, and
`leases_overlap_if_a_restart_assumes_only_the_shortest_lease` shows what the tempting shortcut would do. The model always let a tenure outlive a lapse.

## On real processes

`tallydb lab drill failover --rate 40000`: five nodes and the generator on 12 cores of a busy machine, where they could just carry 80,000 a second. These are all the runs.

| The slowest transfer, in seconds | Killed | Frozen | Deaf | Zone cut off | Load average |
|---|---|---|---|---|---|
| The first build, counting the node's return too | 0.46 | 0.50 | 0.64 | 0.66 | 84 |
| Before the two cures for cut-off leaders, below | 0.46, 0.40, 0.46 | 0.44, 0.48, 0.47 | 0.67, 0.63, 0.60 | 0.68, 0.66, 0.70 | 52, 102, 77 |
| **As it is** | 0.49, 0.45, 0.49 | 0.50, 0.47, 0.42 | 0.47, 0.58, 0.56 | 0.49, 0.44, 0.40 | 46, 27, 58 |

No request failed in a failover. In all runs but the first, 1,400 to 6,400 transfers were refused as the killed node came back. That was before
[a cause of such refusals](restart-time.md#refusals-as-a-node-comes-back) was removed.

With no fault, no lease was lost in three runs of 70 s at 65,000 a second and one of 60 s at 80,000, with transfers as slow as 796 ms, and 0.06% refused in two of them. At the end of each the lease was
still 0.4 s. I have not measured an idle node again. [drills.md](drill-history.md#failover-and-broken-links) has later runs on quiet machines, and of ten minutes.

## Wrong guesses

- I counted `Frame::busy` as a sign of life for routers too. Calls to a node that stayed busy then waited for their 2 s resend.
- A stall of the node's thread looked like a slow sync, so the node kept its leases through the stall and then gave them away as unfit.
- The simulator said that a leader which is cut off costs no more than a dead one, and real processes said 0.67 s against 0.46. Replies whose entries
  had not committed were kept for 400 ms after the leader stepped down. My scenario had only transfers across ranges, which seldom have such a reply.
- A deaf leader then still cost 625 ms. I blamed its entries for spoiling campaigns, and held them back, which changed nothing. The trace showed an
  election on time. The node interrupted its old calls as it stepped down, and routers took those replies for a sign of life.
- I cut the campaign's timeout along with the rest. With syncs of 480 ms, one election then took 4.6 s. It now allows for the node's own sync time.
- A lone voter that is promoting a learner now steps down after 300 ms of a cut, and as a follower it dropped the only copy of its entries from a full log.

## Not tried

A lease of 300 ms, with a heartbeat each 50 ms while the node has work. It should reach 0.35 s, but a pause of the whole process of 175 ms would then cost a lease.
