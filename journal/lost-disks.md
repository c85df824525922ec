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
