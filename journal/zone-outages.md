# A zone's outage

**Decision.** A zone that falls silent is waited for much longer than a node is, unless that leaves a range with a bare majority. The directory stores which zone has the anchors,
which nodes were given up, and how long each outage has lasted.

**Status.** In use. [scale.md](scale-history.md#a-zone-that-is-away) has today's figures.

**Prior art.** Ceph's `mon_osd_down_out_subtree_limit`, above which a failed part of the cluster is not rebuilt unasked.

**The problem.** On 1053b3a, 25 nodes with 2,505 replicas lost zone 1 for 45 s. It held 501. While it was away 505 were copied, and after its return 2,223 more. For zone 3 that was 501 and 555.
In placement's toy, one node of zone 1 that held 100 caused 975 copies by coming back. At 3 TB the first is 14 TB of copying for a power cut of a minute. There were two causes.

1. Repair knew only nodes. Five silent nodes were five repairs, each after 30 s.
2. The anchors went to the first of the largest zones, afresh in every plan. So zone 1 took them back while it was empty, each range chose its emptiest node, and the other four replicas followed.

## When to rebuild a zone

| Option | Verdict |
|---|---|
| A longer `repair_after` for all | A dead node's ranges would go as long with four replicas, and that is the common failure |
| Never, until an operator says so | A zone that burns down on a holiday leaves every range one failure from a bare majority for days |
| **A wait of its own, and decommissioning ends it** | Chosen. It is 15 minutes by default, and an hour in the shipped file, whose wait for a node is longer too |

What counts as a zone being out was decided on paper.

- *All of its nodes are silent.* Then one survivor among 80 would be sent the replicas of the other 79.
- *More than half.* Then two dead nodes of three are not repaired for 15 minutes, though the third has room, and the runbook promises that.
- **More than two thirds, and at least two.** A zone of one node cannot be told from a node, and small clusters expect their spare to be used.

Three cases took more than the timer.

- **The return.** Once a third of the zone is back, it is no longer out, and the rest have been silent for minutes. They would all be given up in that instant. So an outage ends only
  `repair_after` after the last return.
- **A bare majority.** With two zones of five out, or one of three, waiting means that the next failure stops the range. Such a range rebuilds one replica after the usual 30 s. That copies a zone's
  worth of data there and back, which I chose over the risk. A node that dies in another zone meanwhile is rebuilt in its own, and the absent zone's replica stays.
- **A new directory leader.** Its timers start from nothing. At 30 s that is harmless, but a directory that fails over every ten minutes would never rebuild a zone. So the outage's length is stored, as a duration, which needs no clock.
  Lost nodes are stored too: a failover used to stop a repair for 30 s, and to count the dead node in its zone's size meanwhile.

## Where the anchors go

Remembering the anchors' zone in the leader's memory was tried first. It took the 2,223 copies to 675, and the 975 to 100. But a failover in the middle of the return undoes it, and so does a zone that
returns larger than the others, since size came first. Now the zone is stored, and no zone can have the anchors until it has nearly as many ranges as the best.

Storing each range's cell, or each node's, was the other way to read "keep the choices". It is state that every repair and every operator's move must keep true, and once the anchors stay put the replicas
already say it. In the toy a zone or a node that was rebuilt, and returns under three new directory leaders in nine seconds, now gets exactly its own replicas back.

## What is left

On real nodes the wait alone was not enough: outages still moved up to 234 replicas, which was [another bug](bugs/bug-228-moves-for-noise.md). Balancing still moves 5 to 35 around an outage, and 15 in as long with none.

A zone that is away for longer than the logs reach, which is 2 GiB on each node, catches up by snapshots. No replica changes its node, but each of its ranges is copied whole.
A snapshot of only what is new would mend that, and was not built.

## Tests

`crates/core/directory/tests/scenarios/outages.rs`. The simulator's seeds draw `zone_repair_after` from 1.5 s, 8 s and 15 minutes.
