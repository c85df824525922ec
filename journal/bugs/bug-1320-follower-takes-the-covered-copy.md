# Bug 1320: a follower saved layers on an older copy of its place

Found by: a tester of backups (a model), on real processes.

## How it showed

Backups were copied to a share, which was mounted over their folder while `backup --follow` ran. When the share was later unmounted, the follower put layers on the copy that it had covered, and printed each as saved. The share lacked those payments. A share that comes back from a snapshot looks the same.

## Cause

The fix of bug 901 asked only for the *first* backup that the follower had saved, or a later one. Any copy made since the follower began has that.

## Fix

The follower waits until the place has the *last* backup that it saved, or a later one. Deleting what is older than a full backup always leaves such a one, and a second follower only adds later ones.

Bug 901 chose the first so that an operator could delete a damaged newest layer. But a place without its newest layer is exactly an older copy, so a mark that trails by some layers would let in every copy that is as young. The manual's remedy for a damaged layer is to put the file back or to take a full backup, and the follower goes on after either.

## Cost

If its last layer is deleted, or its backups are moved to a copy that lacks that layer, a follower waits and warns until a backup is taken there or it is restarted.
A command that is started afresh still does not notice an older copy. Once one has saved a backup on the copy, a waiting follower goes on from that.
That is bug 1324, which is open. The cluster's note of a place could keep its newest backup, at the cost of a write for each layer.

## Test

`tests/faults/backups/follower_takes_the_covered_copy.py`, and `a_follower_saves_nothing_on_an_older_copy_of_its_place` and `a_follower_whose_last_layer_is_lost_goes_on_from_a_new_full_backup` in `crates/tallydb/tests/ports/backup/places.rs`.
