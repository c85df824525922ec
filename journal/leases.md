# Leases

**Decision.** Leases are renewed by heartbeats and never written to disk. A promise is bounded, so a restarted node assumes that it made the longest one.

**Status.** In use.

**Prior art.** Gray and Cheriton, "Leases: An Efficient Fault-Tolerant Mechanism for Distributed File Cache Consistency" (1989); Spanner's leader leases; Trencseni, Gazso and Reinhardt, "PaxosLease: Diskless Paxos for Leases" (2012).

## The problem

A leaseholder answers reads with no consensus round, and may freeze at any instruction. There are
thousands of ranges, so renewing each through its own log would keep an idle cluster's disks busy. And
a node may come back with an old copy of its disk, which has forgotten whatever promises it wrote down.

## Options

These were weighed on paper; only the last was built.

| | Idle cost | Old disk | Failover |
|---|---|---|---|
| A lease entry in each range's log | A sync on five nodes per renewal | Covered by the log's own rules | The lease |
| A successor always waits a whole lease | None | Safe | Detection *plus* the lease: over 2.1 s before anything else |
| Promises by pair of nodes, synced, carried by votes | A sync per beat | The promise is forgotten | The lease |
| **The same, never written, with a bound** | None | Safe | The lease |

A follower refuses to promise more than 3.2 s beyond its own `earliest` (the lease, plus four times the
limit on ε). After a restart it assumes that it promised that much to everyone. So nothing depends on
the disk. The price is that a restart of a majority takes 3.2 s longer to serve.
That has since become 1.4 s: see [restart-time.md](restart-time.md).

Promises reach the successor in the answers to its first beat, not in votes, so the Raft library needs
no change. A change of members carries the leader's furthest request in its entry, since two moves in a
row can leave a quorum that never promised anything.

The lease is 1.2 s, renewed every 100 ms, and followers campaign after 0.9 s of silence. The election
therefore finishes while the lease runs out.

## Polite endings

A tenure logs `Open` before it serves and `Close`, with the highest timestamp served, when it stops by
choice. A successor that finds the range closed starts at once. `Open` costs a round at each start. I
first meant to do without it, by looking at whether the last entry was a `Close`, but then a leader in
between that served only reads would have left no trace but its term's empty entry.

What a node's *votes* are worth after a restart is in [lost-disks.md](lost-disks.md).
