# Old and empty disks

**Decision.** Every replica is doubted after a restart, and a quorum that counts on a doubted replica needs one more member.

**Status.** The extra member has given way to [boot tokens](boot-tokens.md), and the timeouts to [nonces](rejoin-without-clocks.md). The seal of a whole node has given way to [store identities](store-identities.md). [The current rules](../docs/contributors/lost-disks.md) are on one page.

**Prior art.** Liskov and Cowling, "Viewstamped Replication Revisited" (2012); Chandra, Griesemer and Redstone, "Paxos Made Live" (2007), where a replica that lost its disk does not vote until it has caught up.

## The problem

Raft assumes that a member never forgets. Disks get replaced, and put back from copies. One member that has forgotten
an entry, with the two that never had it, is a majority of five that will elect a leader without it. The simulator's
`Betrayal` fault stages exactly that, and `OldDiskVotes` plants the bug.

The timeouts and timestamps below have since given way to [nonces and quorum rounds](rejoin-without-clocks.md).

## One old disk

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

## Forgetting that one has left

An emptied node gets back the ranges that it is in. It does not get back the knowledge that it *left* others, which is
what keeps a replica that missed the move from raising the old group. For ordinary ranges the directory knows, and names the
voters to whom a stray may offer itself. For the directory's own range nobody does. Reviews found each of these holes,
and each has a scenario.

| Option | What happened |
|---|---|
| A sealed node refuses every stray copy of the directory | Safe, but a disk rolled back to before it held that range left a group with no leader for good |
| It also votes, with no replica, as an empty disk would | That vote was the fourth, which is meant to show up an old disk. The hole was open again |
| That vote counts only towards everyone being there | With three voters, one rolled-back disk was still enough. I wrote it down as a limit |
| A new file beside the seal, with the directory's generation | Not built. It needs a new way from the node to its driver, and a second rule for refusing snapshots |
| Before its seal, an emptied node writes the empty log that leaving would have left | The three special cases above went. But the first had also guarded a node that was rolled back unawares, which is never unsealed. Review found three ways in which the old group then committed |
| **Every node does that after every start, before it is ready** | All of `old_directory.rs` passes. It costs one sync |

A replica that leaves already keeps the end of its log, and no snapshot from before that is taken. So a briefing now tells a
node that is outside the directory's range how far that log has come, and the node keeps that point as the end of an empty log
(`node/src/rejoin/directory_membership.rs`). A keeper briefs only inside its lease, or the point could be an old one.

It has a price. A disk that is rolled back, unnoticed, to before it joined that range is no longer refused a stale copy. With a second
disk emptied at the same time and the rest down, the old group can rise. That is the limit that every other range has too.

I guessed wrong twice. I took this for a question about votes, and patched the quorum rule three times, when the node had lost a
fact and the cure was to give it back. Then I gave it back only to nodes that knew they had lost something.

## The finer rules

[The contributors' page](../docs/contributors/lost-disks.md) has the main rules, and defines these terms. The following are of format 13, and matter only to someone who changes that code.

**Boot tokens.** Each token also passes on the count of the last earlier store that a leader vouched for in this boot, so an image that was found out is found out again.
And if the last store that a leader vouched for is of another lineage, and of no lower generation than the disk's last such store, it has taken the disk's place, so the disk is known to have forgotten. Otherwise the token of another store proves nothing.

**Marks.** The log's count rises twice a second, and ten times a second under load. The log lists its last 32 runs, and first forgets those whose marks nobody holds, such as the runs of a crash loop.
A peer keeps, in its own log, a mark from the last run that a leader vouched for.

**When a lost mark no longer counts.** A lost mark no longer counts once leaders have confirmed all of the store's replicas since the rollback, each in a range of three
voters or more. Others may then have been lost in their turn, so a new id could stop a range for good. Only a later *run* shows
that: the current one, or one that the log lists after the mark's. Counts do not, since two copies of a volume each count for themselves.

**An old store that still runs.** A leader ignores the promises and acknowledgements of a process whose store it has replaced, and tells it so. While a range has a store to admit, each answer to a heartbeat says whether the follower's log has
every member's newest generation. Only such answers let the leader vouch, or give a lease to a leader on a new store.

**Clusters of format 9.** A cluster of format 9 keeps its name, which another may share. Its id is the time of its founding, and stores with different ids exchange nothing. An empty store takes the first id that it hears.

**When an order that presumes a node lost ends.** The order ends in each range that admits a store on which the node has returned, and in all if a further order is given after that return. That store counts as it would have with no order.

**When a restarted node is ready.** All of these must hold:

1. The node has caught up in every range in which it has a voting replica. If it has never been ready on
   this store, it has also caught up in every range whose keys have been on each of the directory's lists for it.
2. For half a second, no leader has sent a heartbeat for a voter that the node lacks.
3. The node has recorded whether it belongs to the directory's range.
4. It is not receiving a *rescue*: a snapshot from a replica that has no leader.
5. None of its ranges waits to be [adopted](../docs/contributors/lost-disks.md#founding) or [verified](../docs/contributors/lost-disks.md#a-lost-majority).
6. It keeps no replica that has [diverged](../docs/contributors/lost-disks.md#disks-from-a-copy-of-the-cluster) from its leader.
7. The node is otherwise able to serve, and hears from at least one of its ranges' leaders.

**Strangers.** A node that is shown a mark which it never made records the peer as a *stranger*, until leaders have confirmed all of that peer's replicas. It does not vote for a stranger that has applied an era which it has not.
A replica that is older than the listed eras gets a snapshot before a leader vouches for it. A diverged one stays doubted, and rescues nobody.
