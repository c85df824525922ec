# Bug 443: a current disk counts as forgotten on its node's earlier machine

Found by: a tester of the last fixes (a model). It came with the fix of [bug 437](bug-437-image-from-before-an-emptied-disk.md).

## How it showed

Each of three nodes was replaced by an empty one on another machine. All then stopped, and their new, current volumes went to the first machines, which had not rebooted. Nothing served, and `/readyz` pointed to a lost majority. No answer was wrong.

## Cause

A boot token that names a store of another lineage is taken to name the disk's successor. Here it names its predecessor, since the replacement could not delete a token on another machine.

## Fix

The token keeps the generation of the last store that a leader vouched for, and the log has always kept that of its own lineage's last such store.
Those are in order, since a quorum tells each new store of the node's earlier ones before a leader vouches for it. So a token of a lower generation names a predecessor, and proves nothing, as after a reboot.
Any other token of another lineage still shows that the disk has forgotten.

| Weighed | Why not |
|---|---|
| Take the fix of bug 437 out | A cluster would serve old books |
| Compare with the generation of the disk's last store, vouched for or not | Every start with no token raises that to the present. An old image that had once started on another machine would pass |

## Test

`current_disks_serve_on_the_machines_whose_stores_they_replaced`, in `crates/testing/sim/tests/boots.rs`, and `tests/faults/recoveries/moved_back.py`, which is the case that showed it.
The tests of bug 437 guard the other side.

## Cost

Up to eleven more bytes in the token's slot, which had room. An earlier release's token is still read, so an upgrade is no reboot.
It has no generation, so on a machine where the node last ran under such a release, it condemns a later disk as before. A reboot of that machine clears it.
