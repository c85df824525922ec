# Bug 801: a store that had never run ignored its boot token, so a cluster was founded twice

Found by: a tester of the admitted faults (a model).

## How it showed

The founder's volume was imaged after `init`, and the cluster paid. The image was put back beside two empty disks, with no reboot. The cluster was founded again under its name, and the paid account did not exist.

## Cause

`find_loss` returned early for a log with no record, since such a store "has nothing to forget". But its node has. The same held for images of disks that had been given a recovery's plan.

## Fix

A store that has never run is behind any token that names a store which a leader has vouched for. A token's file is named after its cluster, so a new name is not affected.
The simulator kept one token for each machine whatever the cluster, and now keeps one for each name, as the server does.

`recover inspect` still leaves the token out for such a store, since the token that it finds may be the parent's. It never counts such a store as current.
After a reboot nothing is left that could tell. That is a majority that has forgotten unseen, which the promises do not cover.

## Test

`a_founders_first_image_founds_no_second_cluster_in_the_same_boot`, in `crates/testing/sim/tests/boots.rs`, and `tests/faults/recoveries/founders_image.py`.

## Cost

None that is known.
