# Bug 384: a recovery forgot which nodes were decommissioned

Found by: a tester of the admitted limits (a model).

## How it showed

A node was decommissioned, and the cluster was later recovered. Started under the new name, that node committed a transfer, though nobody had recommissioned it.

## Cause

A recovery founds the directory anew, and only the directory's rows said who had left.

## Fix

An inspection includes its node's [denylist](bug-296-stale-denylist.md), and the plan takes the newest. The new directory begins with a row for each of those nodes, unless a range of the plan has it as a voter.
The old directory's own rows would not do: no survivor need have them.

## Test

`a_decommissioned_node_stays_refused_after_a_recovery_until_it_is_recommissioned` failed without the fix. Also `recovery_recommissions.py`, among the fault cases.

## Cost

Such an id needs `recommission` before it is used again, as it did before the recovery. `node list` does not show it meanwhile, since it has never reported to the new directory.

## Attempts to break it

A tester of recovery (a model) began a recovery again, after the kept nodes had run under the new name but before its directory had served. The nodes had no list of the new cluster's yet, so the second plan refused nobody.

`recover apply` now leaves the plan's list in `decommissioned-by-plan`, and the new cluster begins with that. So it also refuses those nodes before its directory answers.
To write over `decommissioned` would not do: a disk on which no node has run yet is inspected as the parent's, and needs the parent's list with its version.
`leaver_after_recovery.py` failed without this. Also `a_recovered_cluster_refuses_its_plans_nodes_until_it_has_a_list_of_its_own`.
