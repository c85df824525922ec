# The change feed is pushed

**Decision.** Each node answers one call from a consumer with all its leases' new commits, and one resolved timestamp. A ceiling on each voter's disk keeps that
timestamp true whatever the clocks say, with no entry in any range's log.

**Status.** In use. It replaces the polling of [change-feed.md](change-feed.md), whose cursor, order and catch-up scans stay.

**Prior art.** CockroachDB's rangefeeds, with their span frontier and catch-up scans; credit-based flow control; a timestamp oracle's high-water mark.

## The problem

A consumer scanned every range ten to twenty times a second. A scan must hold whatever the clocks say, so each idle range also logged an entry for each scan, which five nodes synced.
One consumer of an idle ledger took 25 nodes with 500 ranges from 0.75 cores to 6.4.

The floor is one message from each node for each new safe time, and so 250 a second in that cluster, where there were thousands of scans and five times as many appends.

## A resolved timestamp with no log entry

This was the hard part. A safe time lies within a lease, and a successor starts above the leases that its voters remember. The only hole is a voter that restarts, and assumes
its promises from a clock that is slow. Only the last option was built.

| Option | Why not |
|---|---|
| Trust the safe time | After restarts on slow clocks, a commit lands below a consumer's cursor, and is skipped for good |
| Accept the range's read ceiling | An entry from every range every 0.6 s, which is 830 a second at 500 ranges |
| One watermark in the directory's log | After a plain restart, no range could open without the directory |
| Every lease promise on disk, always | One fast clock would raise the floor of ranges that nobody had read, through every restart |
| **One ceiling on each node's disk, while the feed is followed** | It rides on the mark that a store writes twice a second anyway, and on heartbeats |

Three things were not obvious (`range/src/node_ceiling.rs`):

- **A lease's quorum is not enough.** A replica on an empty disk counts towards a lease once a leader has vouched for it, but it has no ceiling. So both the quorum that resolves and the one that a successor asks
  count disks as an election does.
- **Disks can be lost one after another.** Each loss is within the fault model, and in the end no disk has the ceiling. So before a range admits a store or changes its voters, it logs a ceiling of its own.
- **The ceiling outlives a reboot,** unlike the blocks of timestamps beside it. After a blackout every store is new.

## The stream

| Option | |
|---|---|
| A queue for each consumer, filled as entries are applied | Not built. It is work on every commit, and memory for every slow consumer |
| One call for each node, for a window that the consumer picks | Not built. The consumer must guess the safe time from a clock, and each window waits for the slowest node |
| **A call that the node holds until its resolved timestamp moves** | Each call is the credit for one push. The engine's write buffer already is the queue |

- A call is addressed to a position, so the router takes it through failovers and round broken links. The answer lists the node's leases, so the consumer needs no directory.
- All safety is in the consumer's span frontier, which takes a piece only where it joins on to what has been read. So nothing needs to know of splits, merges or moves.
- A range whose log has no timestamp above the cursor is not scanned. A scan that is large, slow, refused or archived is left to the consumer, so the node has one way out for every trouble.
- Calls outlive the read that made them. That is what ended [bug 71](bugs/bug-71-feed-beside-idle-consumers.md).
- A consumer's call does not count as activity, so an idle node goes on ticking once for each heartbeat.

## Measured

`benchmarks/idle_feed.py 25 500`, with optimised builds that had no link-time optimisation, on a machine that was shared and very busy. The data was in memory, so a sync cost nothing, which favours polling.

| Cores of all nodes, three times each | Idle | Added by one consumer |
|---|---|---|
| Polled | 0.74, 0.75, 0.78 | 5.88, 5.62, 5.42 |
| Pushed | 0.63, 0.58, 0.96 | 0.16, 0.23, 0.15 |

Five nodes then took the standard mix at 100,000 transfers a second for 8 s, with `bench --feed grpc`. The two builds took turns on that machine, and differed by other changes too. Every run was verified.

| | Lag at the median, ms | At p99 | Read again, thousands a second |
|---|---|---|---|
| Polled | 211, 218, 224, 219 | 296, 466, 342, 351 | 582, 537, 507, 530 |
| Pushed | 155 | 258 | 471 |
| A push begins with one scan, and doubles that | 173, and 1,415 | 327, and 3,107 | 411, 442 |
| **No credit for a push that cannot have everything** | 168 | 304 | 551 |

In the run with the long lag the cluster also committed only 95% of its load, and the cause was not found. I first blamed the slower catching up on the scans that a full push throws away. But starting those slowly gained nothing:
the cost was in waiting for a small push before each round of the consumer's own scans.

## Costs, and what is left

- A new leader opens its range once a quorum of *admitted* disks has answered its heartbeats. Such a quorum has just elected it, so this matters only if one of those dies in between.
- If most voters' clocks are fast together while the feed is followed, their ceilings are too. After a restart, that holds up writes to all their ranges but the directory. Polling held up only the ranges that it scanned.
- An idle range's log no longer shows how far a feed had got. So after a lost majority the cut is as early as it is with no consumer.
- Consumers share no pushes. Each lists all its node's leases, which is a few dozen bytes for each.
