# Bug 296: nodes that missed a recommission refused a voter for good

Found by: a tester of recovery (a model).

## How it showed

Node 1 was decommissioned. While nodes 4 and 5 were down, its id was recommissioned, and a new node 1 got replicas. After a blackout all were up on sound disks, and no range served.

## Cause

Each node stores the ids that it refuses, and only the directory's answer changed that list. After a blackout an election needs every voter to have met every other. So the directory waited for two nodes to accept node 1, and they waited for the directory.

[Bug 209](bug-209-decommissioned-node-trusted.md) had rejected a version on the list, because calls take detours round a refusal. Frames do not, if the old replica has never heard of the new member.

## Fix

The *denylist* has a version: the directory's tenure, and a count of changes within it. Hellos carry the list, and the newer wins (`node/src/denylist.rs`). So an empty or rolled-back node also learns whom to refuse from its first peer, where it used to trust everyone until the directory answered.

A decommissioned node has only lists that name it, or older ones. So it stays refused, whatever disk it comes back with.

## Options

| Whose list counts | |
|---|---|
| Only that of a peer which is not refused | Too little. A node that was down while both its peers went back to old ids refuses everyone who knows. So does a rolled-back one |
| Anyone's, at any time | Whoever has a decommissioned machine could raise the number in its file, and be let in |
| **A refused peer's only after 10 s with no answer from the directory** | Chosen. Each answer now has the list, and replaces whatever peers have said |

Letting a refused node vote but not call was weighed too. Raft's messages can write anything, so that refuses nothing.

## Test

In `crates/testing/sim/tests/cold_starts.rs`, `nodes_that_missed_a_recommission_take_its_voter_back` and `a_voter_is_taken_back_though_only_it_remembers_its_recommission` never settled without the fix.
`a_decommissioned_node_stays_refused_for_as_long_as_the_directory_is_down` guards the other side. Also `recommissioned_in_blackout.py`, among the fault cases. See [what the directory needs](../what-the-directory-needs.md).

## Cost

- Each answer to a report, and each hello, carries the list: four bytes, and up to two for each decommissioned id. Once a node has ever been told to leave, each node writes its file again when the directory's lease moves.
- Somebody who has a decommissioned node's key, and forges its list, is believed by a node that has no directory. The remedy for a stolen key is a new authority, as before.

## Lists with no version

The lists that 05fafd51 stored have no version, so none of them is newer than another. A node that had missed a recommission under that release still refused the voter after the upgrade, and no range served.
A tester of upgrades (a model) showed that on real nodes.

No rule can order those lists. A peer whose list lacks an id has either heard of its recommission, or missed its decommissioning, or is empty, and all three lists are the same bytes.
We took that to mean that there was no fix, which was wrong: the lists need no order if none is acted on.

So a list with no version refuses nobody. An empty node has always started so, and the directory's first answer replaces the list. It stays on the disk until then, since a recovery's plan reads it.
The cost is that a node which was decommissioned under 05fafd51, and is still running, can connect between the upgrade and that answer. No range counts it as a voter.

`a_list_with_no_version_refuses_nobody_until_it_is_replaced` has the rule, and `tests/faults/upgrades/recommissioned_before_upgrade.py` is the case that showed it.
