# Leases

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

## Old disks

The starting design had peers remember how far each store had come. That detects nothing when the
peers that remember are the ones that are down, so it also needed the rule that unconfirmed votes need
four of five. With that rule the remembering adds nothing for one old disk, and was left out.

Writing it down showed three holes in "four of five" alone:

- A rolled-back follower has forgotten its *term*, and can help a deposed leader commit. So a doubted
  replica takes no entries until a leader shows a lease granted after the restart.
- A vote cast just before the crash can still be on its way. So votes expire after 1.2 s, and doubt
  lasts at least 1.3. I first made that 500 ms, which review showed a disk with 250 ms syncs cannot meet.
- A rolled-back *leader* can ask for the same term again, and Raft repeats its votes. So we never repeat one.

What it costs: with two nodes down, restarting a third stops its ranges until a fourth is back, even if
its disk was fine. Nothing can tell that case from the dangerous one. `--trust-disk` overrides it.

## Two lost disks

I took "one old disk at a time" for enough. The outside check lost commits with two, three times over:
two empty disks, two copies, and two restored in place. Two is a minority, so that had to change.

| Option | Two lost disks | Cost |
|---|---|---|
| Unconfirmed votes need all five | Safe | After a power cut, one dead node stops the cluster until an operator steps in |
| No replica made from a copy counts towards a majority | Safe if empty | 17 of 1,500 seeds never elect again |
| A node that knows it forgot counts only if nobody is missing | Safe | Four live nodes refuse, if one was emptied and another restarted |
| **It may be the fourth vote, but not one of the three** | Safe if they show | None found |

An empty disk shows by itself. A copy shows because the store's `seal` names its own inode and
birth time, and is replaced twice a second. A snapshot of a whole volume does not show, so `--restored`
lets an operator say so, and leaving that on gives the first option.

## When a lost disk is the node's own again

A node was sealed once it held the ranges that the directory listed for it, and that list could be stale. A scenario
turned this into a lost commit. Only the last option was built.

| Option | Verdict |
|---|---|
| Withdraw the seal, durably, before a doubted copy is stored | Misses a restart before the copy arrives, which is what the scenario does |
| Mark each replica that began as a copy | A sealed node cannot tell a range that it forgot from a split that it slept through, and distrusting both is the second row above |
| **Seal only on news of every range that is later than the start** | Nothing to withdraw, and no new format. A range with no leaseholder keeps new nodes from being ready |

The report has no field for the node's start. So the directory answers from news at most two seconds old, and the node
asks only once it has run for longer than that.
