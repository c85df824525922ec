# Bug 166: after a recovery, `status` said to empty every node of a sound range

Found by: a tester, on real processes, who tried to break the fix of [bug 144](bug-144-earlier-try-takes-over.md).

## How it showed

Five nodes were down. Their replicas of three ranges were moved away, and a fourth range lived on those nodes alone. Three other nodes lost their disks, and the cluster went on from the survivors.
When the five came back, nothing was lost, but none became ready. `/readyz` said that each was catching up, and `status` said to empty each. Doing so destroyed the fourth range.

## Cause

The fix of bug 144 kept every replica from before a revival, even one that its range had removed long before. A node's answer to the roll call lets the range resume before that replica is a stray,
so every node that the recovery waited for kept its removed replicas. And each node gave its advice alone, whatever the others said.

## Fix

- A range's ancestry has the generation that the survivors had. A replica with a lower one, and the same revivals, is an ancestor of theirs, so the revival does not leave it out.
  It must still fit the rest of the ancestry. A merge keeps the lower of the two generations, or neither if their revivals differ.
- `status` names one node to empty, and only while every range has a leader and no silent replica. It and the runbook say to wait until that node is ready. `status` cannot see readiness,
  so it may name the next node while the last is still catching up.
- `/readyz` says that the node keeps a replica.

## Test

`a_replica_that_was_removed_before_a_recovery_is_dropped`, in `crates/testing/sim/tests/survivors/ancestry.rs`, fails without the first rule. No test shows the rule for merges, or the words of `/readyz`.
`status_names_one_node_to_empty_and_only_while_every_range_is_sound`, in `crates/tallydb/src/admin.rs`, checks the advice.
`crates/testing/sim/tests/recoveries.rs` now demands that every account which was served before nodes were emptied is served afterwards.
The first case, run again on real processes, left every node ready and none to empty.

## Cost

Each descriptor has one more number, and each report one more flag. Both are part of formats 9 and 8, so builds from before this cannot share a cluster or a disk with later ones.

A node must still be emptied if the survivors had not seen its replica removed, since that replica may have commits which they lack. That was so in 28 of 300 random recoveries.

By reading, what is open of bug 144 is a little wider. If a copy of the cluster changes a range's descriptor and only then loses the range's majority, the real replicas pass for ancestors,
unless they have a later timestamp. A rehearsal that begins with the disks lost cannot do that.

## Attempts to break it

On ten real nodes, with the first case and a second loss of the same three disks.

- If the second loss came before the five nodes had answered for the first recovery, none had to be emptied.
- If they answered, and went down again before they had dropped their removed replicas, all five kept those after the second recovery, since an ancestry has only the last survivors' generation.
  `status` named one node at a time. Emptying each once the last was ready lost nothing, and the range that only they held still had its transfer.
