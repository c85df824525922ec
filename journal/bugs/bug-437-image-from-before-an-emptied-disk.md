# Bug 437: a volume from before two emptyings of its disk passed for rebooted

Found by: a tester of membership and recovery (a model).

## How it showed

The volumes of three nodes were imaged. Each disk was emptied twice, one node at a time. After 20 payments the volumes were rolled back, with no reboot.
The cluster served, and a strong read showed none of the 20. With one emptying it refused. 05fafd51 does the same.

## Cause

A boot token recalls one earlier store ([bug 217](bug-217-second-rollback.md)). The second new store displaced the image's, so the token proved nothing, as after a reboot.

## Fix

The token always names the last store that a leader vouched for in this boot. If that is of another lineage than the disk, it has taken the disk's place, and may have acknowledged entries that the disk lacks.
So the disk is known to have forgotten. The token's format is unchanged.

By reading, this also catches an image that has all that its own store synced, such as one that was made just before the disk was emptied, and an image from before the machine's last reboot.

| Rejected on paper | Why |
|---|---|
| Recall more earlier stores | Any number runs out, and the token's slot is fixed |
| Any vouched store counts, of the same lineage too | Bug 217 says why not: the copies of one `tallydb dev` directory may take turns at one path |

So two later stores of the image's own lineage still hide it. That takes older images, each of which has served in this boot.

## Test

`a_majority_that_is_rolled_back_to_before_its_disks_were_emptied_refuses`, in `crates/testing/sim/tests/boots.rs`, and `tests/faults/recoveries/rollback_unnoticed.py twice`.

## Cost

A disk that is put back after an empty one has served in its place is now known to have forgotten at its start, even if the other acknowledged nothing. Before, only a peer could show that.
If that is done to a majority at once, the cluster needs `recover`.
