# Bug 144: one disk from an earlier try at a recovery replaced the history that served

Found by: a run of the simulator.

## How it showed

In the simulator, a cluster went on from its survivors. The recovery was then done again, from copies of the survivors' disks. Later, one node was put back
on its disk from the first try. In 4 of 14 runs every replica took that disk's history, and the second try's acknowledged transfers were gone. No flag was needed.

## Cause

Both tries gave the range the same generation, since both counted on from the same disks. A replica takes a snapshot from a branch with a higher number, unless its
own descriptor is newer. [Branch numbers](bug-119-two-histories-mix.md) tell two tries apart, but do not say which came first.

## Fix

The high half of a resumed range's generation is at least the time, in seconds, at which the directory leader began. So the later try has the newer descriptor.
Its replicas refuse the other's snapshot, and the replica that was left over gives way.

That order rests on the clocks, and the later try need not be the one that serves. So a replica also takes another branch only from that branch's leader, and no longer
from a replica that has none (`node/install.rs`). A leader needs a majority of the range's disks on its own branch.

## Test

`a_disk_from_an_earlier_try_at_a_recovery_never_replaces_the_history_that_serves`, in `crates/testing/sim/tests/survivors.rs`. With the fix, the second try's history stayed in all of 40 random runs.
`a_disk_from_a_rehearsed_recovery_never_replaces_the_real_history` fails without the second rule.

## Still open

Each case has an expected failure in `crates/testing/sim/tests/survivors/rehearsals.rs`. The first two give wrong balances and lose acknowledged transfers.

- A range that has logged nothing since the copy was made can still elect a leftover, if fewer than a majority of its voters are real and trusted. It then serves the copy's transfers:
  `known_issue_144_two_disks_from_a_copy_of_the_cluster_take_over_no_idle_range`, in `crates/testing/sim/tests/copies.rs`. [The fix below](#a-replica-mixed-two-histories) does not reach this.
- Enough leftovers elect the rehearsal's directory, even on nodes that the real cluster has left. Its routes look newer, so real replicas that have no leader are dropped as strays:
  `known_issue_144_a_quorum_of_disks_from_a_rehearsed_recovery_drops_no_real_replica`. A fix is left to try: keep the data of a stray that only a revival has made obsolete.
- A leftover disk remembers the other nodes as newer than they are. They take themselves for rolled back, and its ranges stop until the operator follows the runbook:
  `known_issue_144_a_disk_from_a_rehearsed_recovery_stops_no_range`.
- An empty disk takes the first snapshot that it is offered, which may be the leftover's. The range can then stay down until that disk is emptied again:
  `known_issue_144_an_empty_disk_takes_no_range_from_a_rehearsed_recovery`.

No fix was tried for these. To the other nodes, the last three look just like a real recovery after which their own volumes were rolled back, and then the rescues are needed.

A real replica that has had no leader for two seconds looks like one that missed a merge, so a leftover's rescue can still replace it, and lose its transfers:
`known_issue_144_a_range_that_split_beside_a_rehearsal_replaces_no_leaderless_replica`.

## Cost

The generation of a range that has been revived is above 2^53. A program that reads JSON numbers as doubles cannot tell two such generations apart.

A replica that missed a recovery's election counts towards no quorum until a leader has sent it a snapshot. Without a leader, the range waits for its other replicas, or for
`--trust-disk`. Each of 100 random recoveries ended as it did before.

Nor is a node rescued while it has a log of the range on another branch, or a replica of another range on those keys that has a leader.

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

## A replica mixed two histories

**How it showed.** A range that lost no disk in the rehearsal stayed on its branch, and committed other entries there than the real one did. The leftover was found to be rolled back, but kept
its data, and the real leader appended after the rehearsal's entries. Once that replica had the lease, it served a mix of both histories. With a later term, it won the election. Any copy of
the cluster that has served leaves such disks, with or without `--trust-disk`.

**Cause.** Raft takes two entries with one index and term for the same, and both copies counted on from the same term.

**Fix.** Each range's state names the last eras of its log, which differ between two copies. Replicas that have diverged exchange no votes or entries, and one on a store that the range has not admitted
is replaced. [Lost disks](../docs/contributors/lost-disks.md#disks-from-a-copy-of-the-cluster) has the rules. A disk that was merely put back has not diverged, and keeps its log and its vote.

**Test.** `a_replica_that_served_beside_a_rehearsal_gives_no_wrong_balance`, and `crates/testing/sim/tests/copies.rs`. The model of lost disks has no second copy. It checks the converse: that
no replica of one cluster is taken for a copy's.

**Cost.**

- A range's state is up to about 500 bytes longer, and there is one more kind of log entry. Heartbeats, their responses and votes have more fields. These are part of formats 8 and 7, so builds from before
  this cannot share a cluster or a disk with later ones.
- A restarted replica serves no follower read until a leader has vouched for it. One that has missed 32 eras needs a snapshot, even if the log would do.
- A replica that has diverged is no voter at all, not even the extra one. If its node has been down since the copy was made, it must be emptied by hand.
- If the leftovers have a quorum, it is a real replica that has diverged. It keeps its data, unless its own store has yet to be admitted.

**Tried and failed.**

- Sending a snapshot to every store that has forgotten passed the first test. But it resent all data after each rollback, gave up logs that might have the last copy of a commit, and did nothing for a node that had been down since the copy.
- Eras alone let a leftover take over a range that had been idle, since the real log was then a prefix of the copy's. A candidate now gives up if a trusted majority lacks what it has applied:
  `a_disk_from_a_copy_of_the_cluster_takes_over_no_idle_range`. With fewer such voters, the entry may be on one that is down, and to refuse would stop ranges after ordinary failures.
- Only reasoned about: random terms. They would make two logs differ, but the copy's later term would still win the election.

By reading, three more cases are like the idle range. The real voters have yet to apply what they have logged since the copy, or the copy has begun 32 eras since, or it is of the machines' memory too, and so began none.
In the first two, the same rule for candidates holds.
