# Bug 1: one old copy of a lone founder started a second cluster

Found by: the audit of 4ba760e.

**Fixed** by [one name, one history](../one-name-one-history.md). A cluster of one never grows, and no other cluster has a range of one voter. The proof below rejects that way only because growth was promised.
A recovery moves such a cluster to more nodes under a new name, so the old volume is not of the new cluster. Put back with its old file, it is the old cluster, and answers no request that names the new history.
A volume that is left from a cluster which grew in release 0.1.0 refuses to start if its `seeds` name another node, and otherwise stops when one of that cluster calls on it.
Until then it serves its old books, since it was made before this rule. Delete such images. At first it refused those calls and served on, for good: `a_cluster_of_one_takes_no_peer_and_stops_once_one_shows_that_it_had_grown`.
Tests: `a_cluster_of_one_never_grows`, `no_range_falls_below_three_voters` and `a_cluster_of_one_grows_and_its_old_volume_is_no_part_of_it`.

## What is left, and what was wrongly thought to be

Serving *before* any call is outside the fault model. When the image was made its ranges had one voter, so a majority was rolled back with nothing to show it: sentences 3 and 5. Its bytes and its file are
those of a true cluster of one that is being upgraded, which must open, so the proof below still holds for it.

Serving *after* a call breaks sentence 4, and it did so in two ways. We grew a real lab from one node on 0.1.0, paid, upgraded it, and started node 1 on the image with its old `seeds`, three times:

| Start | Before | Now |
|---|---|---|
| Its peers are up | It exited | It exits |
| Again, as the unit would | It gave a balance of 5 for as long as it ran, where its peers gave 10. They had connected while it opened its store, and only a new handshake was checked | It exits |
| Again, with its peers down | It gave 5: nothing recorded the proof | It serves nothing |

The node now keeps the cluster ids that callers have shown, and compares them once its store is open. On a match it breaks its copy guard, so the store is blank from then on (`server/src/peer/solitude.rs`).
A file that an operator could delete, like `replaced`, would be a flag that overrides the quorum rule. If such a store is wanted after all, `recover` opens it under a new name.
Test: `a_lone_store_never_serves_if_a_peer_showed_that_it_had_grown_before_it_was_open`.

The rest of this entry is from before one name had one history. The tests that it names went with the mechanisms.

## How it showed

A cluster grew from one node, which was then put back from a copy made while it was alone. It served beside the real
cluster, and the same money was spent twice.

## Cause

In the copy's state the node was the only voter, and raft-rs elects a lone voter without any vote being counted, so the
quorum rule was never asked.

## The first fix

A lone voter campaigns only on a store that its range has admitted, or with `--trust-disk`. A rolled-back or moved-back
volume passes for that store, so it is [told by its peers](bug-08-rolled-back-volumes.md). It may have served by then,
so its store is set aside, and not caught up.

A lone founder that restarts also waits for its other `seeds`, since its configuration may be newer than its volume, and for the other members of its ranges.

## Test

`an_old_copy_of_a_lone_founder_leads_nothing_while_it_is_cut_off`,
`a_lone_founders_volume_that_is_rolled_back_or_moved_back_is_told_so`,
`a_lone_founders_volume_that_is_rolled_back_waits_for_seeds_that_it_has_never_met`, the simulator's fault `LoneCopy`, and the model's
`stores_that_have_forgotten_lose_a_commit_if_they_make_a_majority_even_alone`.

## Cost

A cluster of one node needs `--trust-disk` once after its files are copied, and refuses while `--restored` is on.
`tallydb dev` can still be copied. A lone founder that is restarted with new `seeds` serves nothing until they have answered. One that is restarted while its cluster
grows waits in the same way for the nodes that are joining it.

## What that left open

A lone founder's *volume* that is rolled back without `--restored` to before any other node had a replica, whose `seeds` name no other node, and that no peer reaches, still serves.
`known_issue_01_a_lone_founders_volume_that_is_rolled_back_leads_nothing_while_it_is_cut_off` is expected to fail.

No fix is possible. A node acts on its volume, its configuration, its clock and the messages that it gets. Take two executions that are the same
up to a moment s, at which node 1 is a cluster of one, and no other node has begun to copy a range.

| | Harmless | Harmful |
|---|---|---|
| At s | Node 1 loses power | A snapshot of its volume is made |
| From s to t | Nothing | Nodes 2 and 3 join, and commit |
| At t | Node 1 starts | Node 1 starts on the snapshot, cut off |

From t on, node 1 has the same bytes and inodes, the same configuration and the same clock in both, and gets no message from a node in either. So it does
the same in both. In the first it holds the only replica, every fault has ended, and it must serve again with no operator. So it serves in the second.
Nothing that it or its peers write after s can help, since the snapshot has none of it. Time servers keep no state, and an archive is optional. The
two executions first differ when a peer reaches node 1, and it halts on that frame.

A fix would have to make the two differ at t, or forbid one of them. These are the ways, and none works:

| Way | Why it fails |
|---|---|
| The configuration differs, because the cluster refuses to grow until node 1's `seeds` name another node | The edit comes after s. A snapshot of the machine, or of a volume that also has the file, takes it back, and so does starting node 1 with its old flags. The executions are then the same again. It would also break the runbook's growth, in which a new node needs only an id and a certificate |
| Node 1 notes the growth in a file outside its data dir | The same snapshot takes that back |
| Something off the machine notes it | All that node 1 must reach at t is its time servers, which are plain NTP servers. Anything else may be cut off in the second execution and absent in the first |
| The clock differs, because growth takes a long time, and node 1 refuses after so long a stop | The first execution may last as long as the second, and node 1 must serve after it |
| Node 1 waits a while for a call | The cut may outlast any wait |
| There is no first execution, because a cluster of one needs an operator after every stop | A cluster must serve again by itself once its faults end |
| There is no second, because a cluster of one never grows | Adding nodes is promised for any cluster |

So the first way would only enforce what the runbook advises, and only where the file survives. That case already waits.

## Attempts to break it

A real lone node under load refused on a copy that was 0.2 s old, and served again on its own files. It also served after its data dir was renamed.

On real nodes under load, a lone founder was restarted with two new seeds. It named them in `/readyz`, was ready 1.4 s after they started, and grew to three. No balance was wrong.

Two snapshots served their old books, though the argument above covers neither. Both holes are closed.

- A snapshot from the middle of the growth, when some ranges still had one voter, on a founder that was its own only seed. The snapshot itself names the nodes that
  were joining. Test: `a_lone_founders_volume_that_is_rolled_back_waits_for_the_other_members_of_its_ranges`.
- A founder that had once been moved to a copy of its files, with `--trust-disk`. Only the founding store waited for its seeds.
  Test: `a_lone_founders_volume_waits_for_its_seeds_though_its_store_began_as_a_copy`.

One of those mends had the wait apply only to a node that is among its own `seeds`. On real nodes, a founder whose `seeds` named only the new nodes then served its old books
from a disk that was moved back. Every node that is a range's only voter now waits. Test: `a_lone_founders_volume_that_is_rolled_back_waits_though_it_is_no_longer_a_seed_itself`.

That test fails with the change undone. Two more snapshots then served their old books in the simulator, and both holes are closed.

- A founder did not wait for a seed that it had once met, though that node had failed to join, and joined after the snapshot. One that holds every range now waits for every seed, so one that has left the cluster must be taken out of `seeds`.
  Having every lone voter do so failed: where each range has one replica, a node that was down then stopped the others' ranges too.
  Test: `a_lone_founders_volume_that_is_rolled_back_waits_for_a_seed_that_once_failed_to_join`.
- A founder looked for other members only in its engine, which may be a second behind its log. It now looks again once the log is replayed.
  Test: `a_lone_founders_volume_that_is_rolled_back_waits_for_members_that_its_engine_had_not_flushed`.

The wider wait was then tried for false alarms. A real lone node still serves after a restart. Placement does not shrink a cluster to one: with a second node, a founder that is decommissioned keeps its votes.
