# Bug 144: one disk from an earlier try at a recovery replaced the history that served

Found by: a run of the simulator.

**Fixed** by [one name, one history](../one-name-one-history.md). Copies of a cluster's files are blank, so a rehearsal must run `recover`, and its disks then have a name of their own. Version vectors and ancestry are gone.
Eras stay, for volumes that were cloned block by block and booted at the same addresses, which the fault model leaves out. They compare the replicas of one range, and no longer reach across splits and merges.
Tests: `no_disk_of_a_rehearsal_harms_the_real_cluster`, and `crates/testing/sim/tests/copies.rs` for eras.

The rest of this entry is from before that. The tests that it names went with the mechanisms.

## How it showed

In the simulator, a cluster went on from its survivors. The recovery was then done again, from copies of the survivors' disks. Later, one node was put back
on its disk from the first try. In 4 of 14 runs every replica took that disk's history, and the second try's acknowledged transfers were gone. No flag was needed.

## Cause

Both tries gave the range the same generation, since both counted on from the same disks. A replica takes a snapshot from a branch with a higher number, unless its
own descriptor is newer. [Branch numbers](bug-119-two-histories-mix.md) tell two tries apart, but do not say which came first.

## The first fix

The high half of a resumed range's generation is at least the time, in seconds, at which the directory leader began. So the later try has the newer descriptor.
Its replicas refuse the other's snapshot, and the replica that was left over gives way.

That order rests on the clocks, and the later try need not be the one that serves. So a replica also takes another branch only from that branch's leader, and no longer
from a replica that has none (`node/install.rs`). A leader needs a majority of the range's disks on its own branch.

## Test

`a_disk_from_an_earlier_try_at_a_recovery_never_replaces_the_history_that_serves`, in `crates/testing/sim/tests/survivors.rs`. With the fix, the second try's history stayed in all of 40 random runs.
`a_disk_from_a_rehearsed_recovery_never_replaces_the_real_history` fails without the second rule.

## What that left open

Each case has an expected failure, in `crates/testing/sim/tests/survivors/rehearsals.rs` unless another file is named. The first gives wrong balances, and the second loses acknowledged transfers.
Leftovers that have a quorum of their own always serve the copy's balances, since no real node need be up.

- A range that has logged nothing since the copy was made can still elect a leftover, if the real voters that are up took no part in the copy, or take themselves for rolled back:
  `a_copy_of_three_nodes_takes_over_no_idle_range`, in `crates/testing/sim/tests/copies.rs`. [No fix is possible](#why-an-idle-range-can-follow-a-copy).
- A copy's range that has been written to after more than 16 cold starts, counting those of the ranges that it absorbed, can have real replicas dropped or replaced, if their last write is older than those:
  `known_issue_144_a_rehearsal_of_many_cold_starts_drops_no_real_replica`, in `crates/testing/sim/tests/survivors/ancestry.rs`. [Any bounded summary has such a hole](#a-version-vector-of-writes).
- A real replica that was kept [may not serve again](#a-kept-replica-may-not-be-enough), if the rehearsal was the later of the two:
  `known_issue_144_a_cluster_goes_on_from_one_replica_kept_beside_a_later_rehearsal`, in `crates/testing/sim/tests/survivors/ancestry.rs`.
- A leftover disk remembers the other nodes as newer than they are. They take themselves for replaced, and its ranges stop until the operator follows the runbook:
  `known_issue_144_a_disk_from_a_rehearsed_recovery_stops_no_range`. No fix is possible: see below.
- An empty disk takes the first snapshot that it is offered. A leftover still offers its directory while no directory answers, and any range that the rehearsal did not revive. The range can then stay down
  until that disk is emptied again: `known_issue_144_an_empty_disk_takes_no_directory_from_a_rehearsed_recovery`, and `known_issue_144_an_empty_disk_takes_no_range_that_served_beside_a_rehearsal`
  in `crates/testing/sim/tests/survivors/ancestry.rs`. After a real recovery the same offer is needed, and nobody can be asked.

### Comparing eras before a stray is dropped

In the trial, a descriptor's ancestry also listed the last 16 eras of its ancestors, each with the highest timestamp logged by its end. A split passed the list on, and a merge joined two lists.
A stray was left out if its era was not listed, or if it had got further in that era. One whose timestamps were no higher than those of an era that had left the list was not judged.

The expected failure then passed, as did a new case in which the rehearsal merged the range. Both failed without the comparison. The simulator's other tests passed, as did 1,000 plain seeds
and 999 of 1,000 with `--stores`. None of those kept a stray. In the other, 9501974, the healed cluster gave no answer while a range was changing its voters. The run was the same with the comparison turned off,
so the longer messages only exposed that stall. It was [bug 178](bug-178-promotion-stalls-a-range.md).

It is no full fix. When the rehearsal began 20 more eras, the real replicas were dropped again. Any bounded list has that hole, unless a stray that is too old to judge is kept. But then an ordinary
node that was down for long would have to be emptied by hand. The list also adds up to 33 numbers to each descriptor, and so to each route, and twice that to a range's state. Clients read routes too.

[A version vector](#a-version-vector-of-writes) has since done this job. Asking a member of the newer range for its eras was not built, since it can do less. A member has 32 eras of its own log, and none of a range
that it absorbed. So it could not judge in `a_rehearsal_of_many_eras_drops_no_real_replica` or `a_range_that_merged_in_a_later_rehearsal_drops_no_real_replica`, which both pass now.

### Why an idle range can follow a copy

We tried a stricter rule: a candidate gave up if two trusted voters of five lacked an entry that it had applied, in place of three. The expected failure then passed. But an ordinary cluster stopped.
Nodes 1, 4 and 5 committed a transfer while 2 and 3 were cut off. Then those three crashed, and 4 and 5 came back. With four of five nodes up, the range was unavailable. Without the rule, it served the transfer.
That change was undone.

No rule can cover every copy. Take that same run, but copy nodes 1, 4 and 5, with their memory, at the moment of the cut, and stop the originals. Let the copies commit the transfer, and start 4 and 5
on the copies' disks. Each of the four nodes now has the same disk, and gets the same messages, as in the ordinary run. There the transfer must be served, so here it is served too.

The same goes for a copy of only the disks of nodes 1, 4 and 5, started with `--trust-disk`. To nodes 2 and 3, those three were cut off, and restarted with that flag as the runbook says.
And a real voter that meets a leftover before a leader has confirmed it takes itself for rolled back, [as it must](#why-one-leftover-must-stop-its-ranges).

Any other copy needs four of five for a quorum, so a copy of node 2 or 3 took part. [The real one now finds that out](#two-leftovers-took-over-an-idle-range).

### Why one leftover must stop its ranges

Copy the disks, recover, put the copies back, and then start one node on its disk from the recovery. If the recovery was a rehearsal, the other nodes should go on. If it was real, and the copies
were put back by mistake, they must stop, since they lack acknowledged transfers. The steps are the same, so no node can tell which is meant.

We tried it all the same: a node whose replicas all had leaders dropped the frames that said that it was replaced, and did not halt. The expected failure then passed, and
`a_disk_from_a_real_recovery_stops_the_volumes_from_before_it` failed, since Bob could spend his money again. That change was undone.

## Real replicas were dropped for a higher generation

Enough leftovers elected the rehearsal's directory, whose routes looked newer, and real replicas with no leader were dropped. And a real replica with no leader looked like one that had missed a merge, so one
leftover's rescue replaced it. Generations order the descriptors of one history only.

Each descriptor now has its range's ancestry: the highest timestamp that its ancestors had logged, the highest id among those absorbed, and the last revival of all its keys. In one history, every older replica
fits that, whatever the clocks say. One that does not is left out (`range/src/replica/ancestry.rs`). It is not dropped, no rescue replaces it, and no range moves onto it. Its node keeps all its strays, is not ready, and
`status` says what to do. A directory is left out of a revival only if it has served since, because an ordinary recovery leaves some of its replicas behind.

- A rescue replaces another range's replica only if the sender's range knows the lineage of the sender's store. A leftover gets a new one when a peer's mark shows it up.
- A rescue's conditions are checked again when its last chunk has come. Before, a replica that had found its leader meanwhile was replaced. No test shows that.
- A replica whose revival the directory does not know rescues nobody, and `status` names its node.

`a_quorum_of_disks_from_a_rehearsed_recovery_drops_no_real_replica`, `a_range_that_split_beside_a_rehearsal_replaces_no_leaderless_replica` and `an_empty_disk_takes_no_range_from_a_rehearsed_recovery`
fail without these rules. `crates/testing/sim/tests/survivors/ancestry.rs` has a test for each part of the ancestry. `a_rescue_replaces_a_replica_whose_merge_the_directory_has_missed_too`
shows that the needed rescue still happens. No stray was kept in 2,500 random runs, 1,000 of them with `--stores`.

A simpler rule is to keep every stray that a revived generation supersedes. But a merge passes that generation on, so sound replicas would be kept for as long as the cluster lives:
`a_replica_that_missed_a_merge_with_a_revived_range_is_dropped`. We also did not let a node with a kept stray be ready. It could make an old majority with the next disks that are rolled back.

## Cost

The generation of a range that has been revived is above 2^53. A program that reads JSON numbers as doubles cannot tell two such generations apart.

A replica that missed a recovery's election counts towards no quorum until a leader has sent it a snapshot. Without a leader, the range waits for its other replicas, or for
`--trust-disk`. Each of 100 random recoveries ended as it did before.

Nor is a node rescued while it has a log of the range on another branch, or a replica of another range on those keys that has a leader and [is in no merge](bug-168-absorbed-range-keeps-a-leader.md).

Descriptors have the ancestry, in messages and on disks, and a rescue's offer has one more flag. Both are part of formats 9 and 8, so builds from before this cannot share a cluster or a disk with later ones.

After a real recovery, a node that has a replica from before it, of a range that has left the node, must be emptied by hand. That was so in 35 of 300 random recoveries, mostly on nodes that the directory
had forgotten. Each then ended as it did before. [Bug 166](bug-166-removed-replicas-kept.md) has since spared the nodes whose removal the survivors had seen. And a range whose revival the directory has missed gets its rescues only with `--trust-disk`.

## Attempts to break it

- **Two holes, now closed by the second rule.** A recovery was rehearsed on copies, and one of its disks was put into the real cluster. Every replica took the rehearsal's history, and
  an acknowledged transfer was gone. And with clocks an hour fast during a first try, a disk from that try replaced the second try's directory, and the other ranges stayed closed.
- In 48 more runs, one or two disks came from a rehearsal that had split, merged or done neither, with and without a blackout. Every other replica of the range kept its history.
  The range stopped serving in each, since such a disk remembers the other nodes as newer than they are. The runbook has the way out, which the test follows.
- **A third hole, now closed.** The rehearsal had moved a range to other nodes. Its leftover replica rescued those, they elected a leader, and the real replicas were dropped.
  If the directory knows nothing of a replica's revival, that replica now rescues only the voters that the directory lists:
  `a_disk_from_a_rehearsed_recovery_raises_no_group_on_other_nodes`.
- Nobody can check that for the directory's own range. In 20 runs whose rehearsal had moved it, the leftover was copied to the nodes that it had moved to. Those elected no leader, and
  every real replica stayed, but the cluster served nothing. The sixth hole's fix stops that: `a_directory_that_a_rehearsal_moved_is_copied_to_no_node`.
- **A fourth hole, now closed.** The rehearsal and the real cluster had split at the same account, so their right halves had other ids. The real one passed for a range that the rehearsal's
  had absorbed, and a rescue replaced it on every node. An acknowledged transfer was gone, and reads showed the old balance. A merge and a new split in the real cluster did the same.
  A rescue now replaces no replica with a range that was revived later: `a_range_that_a_rehearsal_split_off_never_replaces_the_real_one`.
  With that, 16 mixes of splits, merges, moves and empty disks gave no wrong balance, on 9 seeds each. Each of 120 random recoveries ended as it did before.
- **A fifth hole, now closed.** The fourth was still there for a range that had lost no disk in the rehearsal, and so was never revived. A rescue now replaces no other range's
  replica that has a leader: `a_range_that_split_beside_a_rehearsal_never_replaces_the_real_one`. At first it replaced none at all. Then a range that had merged and split again could stay
  down for good, as in 2 of 5,500 plain seeds: `a_rescue_replaces_a_replica_that_missed_a_merge`.
- **A sixth hole, now closed.** The real cluster had left the rehearsal's nodes. While its directory had no leader, one leftover rescued those nodes, since its later branch passed
  their record of having left. They elected a second directory, every real replica was dropped, and an acknowledged transfer was gone. A rescue now takes no log to
  another branch: `a_disk_from_a_rehearsed_recovery_raises_no_directory_on_its_former_members`. With both fixes, each of 200 random recoveries ended as it did before.
- A node that had missed a recovery came back while two of the other four were down. The range waited, as "Cost" says, and served once they were back.
- By reading, a fast clock blocks no later recovery, which takes a generation above the last whatever the time. Splits and merges have 2^32 generations to use, as before.
- Neither the console nor a library reads a generation. The black-box suite and SQL read it as a signed 64-bit integer, which holds it until 2093. The API's description now warns of doubles.
- **Eras, on real processes, with no copy.** A node was away for nine blackouts, each followed by four lease transfers. It then served as the fourth voter, as one of three with `--trust-disk`, and as one of two
  survivors, and its old disk was put back. With the runbook's recoveries from copies and from lost engines, 46,804 reads were right, and no replica was taken for a copy's.
- **Eras, with one leftover** from a copy that had served, in 21 runs, 11 of them without its engine. No read was wrong. In the four in which it joined during a blackout, the cluster stopped, as one leftover can make it.
  The runbook's way out was tried once, and lost nothing.
- **A hole that eras left.** The copy had split off some history, which a replica served with no safe time, and so while it was doubted. No real leader has that range, so none compared it. Reads of past moments
  gave the copy's balances, through real nodes too, in 3 of 4 runs with one leftover and a failover. With the node on its own disk, all were right.
  A replica now serves such history only once a leader has vouched for it: `history_that_a_copy_split_off_is_not_served`. So after a restart with no majority, it refuses those reads too.
- **The ancestry, on real processes, in one history.** Eight nodes took 49,449 transfers through 31 splits, 28 merges, 53 moves, four recoveries and six skewed clocks. Meanwhile nodes were down, emptied,
  rolled back or decommissioned, 13 times in all. No stray was reported as kept, and no balance was wrong.
- **Five leftovers** elected the rehearsal's directory beside a real cluster that had moved to other nodes. The rehearsal had merged in one run. In the other it had split, and was the later of the two.
  The real replicas stayed, and the runbook's way out lost nothing.
- **A real recovery waited for five nodes** that had missed moves. Their ranges resumed before those replicas counted as strays, so all five kept them, and `status` said to empty each, in 3 of 3 runs.
  Emptying them together destroyed a sound range that only they held. Emptying one at a time lost nothing. Before the ancestry, or if they came back before the loss, none needed it. That is [bug 166](bug-166-removed-replicas-kept.md), now fixed.
- **Four leftovers of five** elected a leader, which replaced the real replica of the fifth voter, with no move or merge. `status` and `range verify` then passed, with the rehearsal's balances.
  [That is now narrowed](#a-real-voter-was-replaced).
- **The rule for voters, on real processes.** The fifth voter kept its replica in 5 of 5 runs, also when it had led, or was killed right after the transfer. It was not ready, `status` failed,
  and reads gave the rehearsal's balances. In a real recovery, two voters were ahead and cut off. Both were kept, and `status` had them emptied one after the other, with no harm to another range of theirs.
  In another, a lone voter was ahead, and had led. It followed the survivors, and the reason was not looked into.
- **History that a copy split off, again.** In three runs with one leftover and a failover, all 4,517 reads were right. The node stayed unready, and neither `/readyz` nor `status` said to empty it.
  In one run a transfer then found no leaseholder for ten seconds, after orders to move the leases to that node. That did not repeat, and its cause is not known.

## A real voter was replaced

Found by: a tester, on real processes.

**How it showed.** A recovery was rehearsed, and the real cluster then took a transfer. Four nodes of five started on the rehearsal's disks. Their leader replaced the fifth's replica, and `status` passed.

**Cause.** The ancestry guarded only learners, since the survivors of a real recovery are left out too, and must follow.

**Fix.** A survivor has not served since the revival. A replica that has a later timestamp than both the revival and the newer range's ancestry has *outlived* that range (`range/src/replica/ancestry.rs`).
It refuses the leader's snapshot, does not give way, and rescues nobody. Its node is not ready, and `status` says what to do. The rule applies only if all the range's keys were revived after the replica's were.
The leftovers still serve the rehearsal's balances until the operator steps in.

**Test.** `a_leader_that_leftovers_elected_replaces_no_real_voter` fails without the rule. No test shows the part about giving way. Each of 120 random recoveries ended as it did without the rule.

**Cost.** A revival has the time at which the directory's leader began, which may be long before. So after a real recovery, a voter that has writes which the range lost, and that got no snapshot before the range resumed,
may be kept. The range then has one replica fewer until that node is emptied. Slow clocks during a recovery do the same. Whatever the clocks say, a voter that has no later timestamp than the survivors follows them.
Fast clocks during a rehearsal hide the real writes of that much time. These costs are by reading.

**Tried and failed.** The revival's time alone also protects a voter from leftovers that have served and split. But it keeps out a sound voter after a real recovery:
`a_voter_that_has_nothing_that_a_revival_lost_follows_it`. Giving a revival the time at which it resumes was not built, since it would not help against a later rehearsal.
[A version vector](#a-version-vector-of-writes) has replaced this rule for all ranges but the directory, and needs no time of revival.

## A replica mixed two histories

**How it showed.** A range that lost no disk in the rehearsal stayed on its branch, and committed other entries there than the real one did. The leftover was found to be rolled back, but kept
its data, and the real leader appended after the rehearsal's entries. Once that replica had the lease, it served a mix of both histories. With a later term, it won the election. Any copy of
the cluster that has served leaves such disks, with or without `--trust-disk`.

**Cause.** Raft takes two entries with one index and term for the same, and both copies counted on from the same term.

**Fix.** Each range's state names the last eras of its log, which differ between two copies. Replicas that have diverged exchange no votes or entries, and one on a store that the range has not admitted
was replaced, [until that proved a guess](#a-version-vector-of-writes). [Lost disks](../../docs/contributors/lost-disks.md#disks-from-a-copy-of-the-cluster) has the rules. A disk that was merely put back has not diverged, and keeps its log and its vote.

**Test.** `a_replica_that_served_beside_a_rehearsal_gives_no_wrong_balance`, and `crates/testing/sim/tests/copies.rs`. The model of lost disks has no second copy. It checks the converse: that
no replica of one cluster is taken for a copy's.

**Cost.**

- A range's state is up to about 500 bytes longer, and there is one more kind of log entry. Heartbeats, their responses and votes have more fields. These are part of formats 9 and 8, so builds from before
  this cannot share a cluster or a disk with later ones.
- A restarted replica serves no follower read until a leader has vouched for it. One that has missed 32 eras needs a snapshot, even if the log would do.
- A replica that has diverged is no voter at all, not even the extra one. Its node must be emptied by hand.
- If the leftovers have a quorum, it is a real replica that has diverged. It keeps its data.

**Tried and failed.**

- Sending a snapshot to every store that has forgotten passed the first test. But it resent all data after each rollback, gave up logs that might have the last copy of a commit, and did nothing for a node that had been down since the copy.
- Eras alone let a leftover take over a range that had been idle, since the real log was then a prefix of the copy's. A candidate now gives up if a trusted majority lacks what it has applied:
  `a_disk_from_a_copy_of_the_cluster_takes_over_no_idle_range`. With fewer such voters, the entry may be on one that is down, and to refuse would stop ranges after ordinary failures.
- Only reasoned about: random terms. They would make two logs differ, but the copy's later term would still win the election.

By reading, three more cases are like the idle range. The real voters have yet to apply what they have logged since the copy, or the copy has begun 32 eras since, or it is of the machines' memory too, and so began none.
In the first two, the same rule for candidates holds.

## Two leftovers took over an idle range

**Cause.** The copy's log went on from the real one. Two trusted voters of five that lack an entry prove nothing, since they may have been cut off.

**Fix.** The leftovers hold marks of the copy's processes, so the log need not name those. The real voters saw such marks, and passed over them as from a rollback that had been made good. A node now records that peer
as a *stranger* in its log, until leaders have confirmed all of the peer's replicas. It does not vote for a stranger that has applied an era which it has not (`range/src/replica/divergence.rs`).

**Test.** `two_disks_from_a_copy_of_the_cluster_take_over_no_idle_range`, and `disks_from_a_copy_of_the_cluster_take_over_no_idle_range_after_a_blackout`.

**Cost.** By reading, a volume can be rolled back unnoticed while the one peer that could show it is down. Its node then withholds its vote from that peer, if the peer is ahead by an era and is not yet confirmed.
So that range may need one more voter up.

## A version vector of writes

**How it showed.** Leftovers of a later rehearsal had real replicas dropped after a move or a merge, and their leader replaced real voters. So did a leader from a copy that was no recovery.

**Cause.** The ancestry compared timestamps, and a later history has the higher ones whatever it lacks. And a replica that had diverged gave way if its store was not admitted, though leftovers make a real store look so.

**Fix.** A replica of a data range is destroyed only for a history that shows that it has all of the replica's writes. A range's state and its ancestry have a version vector (`types/src/version_vector.rs`), with
an entry for each cold start, since every copy of the disks begins with one. Eras would not do, since each restart of a leader begins one.

- The vector is compared before a stray is dropped, a snapshot is accepted or installed, or a merge overwrites a neighbour.
- A replica that has diverged never gives way, and that mechanism is gone. One leftover among four real voters has the same disks and messages as one real voter among four leftovers. So no rule can replace the first and keep the second.
- `/readyz` and `status` say what to do with such a replica, and with a stray that looks newer than a leader's snapshot and has kept it out for five seconds.

**Test.** Five expected failures in `crates/testing/sim/tests/survivors/ancestry.rs` now pass, such as `a_leader_from_a_later_rehearsal_replaces_no_real_voter`. That file also has `a_leader_from_a_copy_replaces_no_real_voter`,
`a_rehearsal_that_never_resumed_replaces_no_real_voter` and `a_merge_in_a_copy_overwrites_no_real_replica`. `a_leftover_that_keeps_a_snapshot_out_says_what_to_do` shows the advice.
No replica was kept or left out in 2,000 plain seeds and 1,500 with `--stores`, which all passed. Each of 150 random recoveries ended as it did with the vector's comparisons and the rule for strangers turned off.

`trusting_an_old_disk_is_caught` then failed. Its planted bug makes replicas diverge, so most runs never settle, and the simulator checked no history of such a run. It had passed by one lucky seed.
The simulator now looks in that history for definite answers that contradict each other. Counting every violation there gave false alarms in 38 of 82 sound runs, since outcomes were still unknown.

`a_chain`, in `crates/testing/sim/tests/broken_links.rs`, got another run too, whose slowest read took 50.1 ms where 50 are allowed. The two runs first differ by 8 µs in the time of one frame.
Those reads cross three hops several times, and wait for intents. The limit was passed on 2 of 10 world seeds with this fix, and on 3 of 10 in a build without it. That was [bug 192](bug-192-balances-wait-twice.md).

**Cost.**

- Disks are now of format 9, and messages of format 10. The way from format 8 is a backup and a restore.
- Each entry adds about 14 bytes to a descriptor, and so to a route, and twice that to a range's state. A new cluster has one entry, and there are at most 16.
- A leftover no longer takes the real history by itself. Nor does a voter that has commits which a real recovery gave up. Each must be emptied by hand, and until then its range has one replica fewer.
  Three tests asserted the old behaviour. They now assert that the replica is kept and gives no wrong balance, empty its node, and go on as before.

**What is left.** A full vector forgets its lowest entry, and is then taken to include every older write. A summary of bounded size cannot tell all histories apart, so it must sometimes guess or refuse.
To refuse would keep the replicas of an ordinary node that was down through 16 cold starts or merges. The directory's own range is still judged by timestamps, since it holds no money. A copy of the machines' memory too has no cold start.

## A kept replica may not be enough

On real nodes, a real voter had kept its replica beside four leftovers. Those four were emptied, and all five were started with `--trust-disk`. Nothing served, in three runs of three.

That flag means nothing on an empty store, so one trusted voter stood beside four blank ones. Two of those must be restarted with it once they have copied the directory, and again once they have copied the other ranges.
The runbook now says so: `a_cluster_goes_on_from_one_kept_replica`. On real nodes, that brought the real balances back in the one run that was made.

It does not work if the rehearsal was the later of the two. The real node has then taken the rehearsal's directory, whose route is newer than the kept replica, and such a replica rescues nobody.
After a real recovery that same rule keeps it from raising a second group, so it was left as it is.

## Attempts to break the version vector

On real processes with no copy, a node was away for up to 19 blackouts under load, and for splits, merges and moves, and others were emptied or rolled back.
With ten recoveries from survivors, no replica was kept, every node became ready, and the balances matched about 75,000 acknowledged transfers. In two more recoveries, one or two voters
that were ahead and cut off were kept, and `status` had them emptied one at a time. A real voter also kept its replica beside four disks of a later copy, and of a later rehearsal that had written and split (one run each).
