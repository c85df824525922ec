# Bug 1014: one rolling reboot hid a later rollback of every volume

Found by: a tester of suspected faults (a model).

## How it showed

The volumes were imaged, the machines rebooted one at a time, and the cluster took 20 payments. The volumes were put back with no further reboot. The cluster served none of the 20.
[Bug 437](bug-437-image-from-before-an-emptied-disk.md) had claimed, by reading, to catch this. That was wrong.

## Cause

A rebooted store gets a new id of the same lineage, and the token took only another lineage for a successor.

## Fix

Since [bug 443](bug-443-current-disk-on-an-old-machine.md), the token and the log both have the generation of the last store that a leader vouched for. The higher one is the later, whatever the lineage.
The lineage decides only where the generations are equal or unknown. This also closes what bug 437 left: two later stores of the image's own lineage.

`tallydb dev` is left out, since copies of its directory may take turns at one path ([bug 217](bug-217-second-rollback.md)).

## Test

`a_majority_that_is_rolled_back_to_before_a_rolling_reboot_refuses`, in `crates/testing/sim/tests/boots.rs`, and `tests/faults/recoveries/token_misses_a_rollback.py rebooted`.

## Cost

A good disk that is put back after an older image of it has caught up and served in its place now counts as a lost disk until it has caught up itself. It does lack what that image acknowledged.
