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
