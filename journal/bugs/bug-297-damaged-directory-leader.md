# Bug 297: one bad bit in the directory's leader stopped the cluster after a blackout

Found by: a tester of recovery (a model).

## How it showed

After a blackout one node was an empty stand-in, and the winner of the directory's election had a flipped bit in the directory's rows. No account could be read until that node was restarted.

## Cause

A damaged leader hands its lease only to a voter that wants leases, and a rebooted node wants none until the directory has granted it a lane. The grant rides on the answer to a report.
Every report named a range that waited for the stand-in, and the leader answers no such report until it has read its rows.

## Fix

- Whether a node should lead the directory no longer depends on its lane, or on the list of its ranges. Both come from the directory, which stamps in a lane of its own.
- A leader whose read of the rows hangs counts as stuck after 16 s, and gives way too. Only point reads were timed, and a cluster that waits for its directory makes none. The new test found this.
- A damaged leader of any range, once its turn is over, gives way to a voter that wants no leases, if that voter's own machine is in order. Otherwise one bad page held its range for as long as every disk was slow.

To grant lanes without the rows would have ended this circle only. A stand-in, which may be the one sound replica, would still have been unfit.

## Test

In `crates/testing/sim/tests/cold_starts.rs`, `a_directory_leader_that_cannot_read_its_rows_gives_way_to_a_node_with_no_lane` and `a_damaged_leader_gives_way_though_every_disk_is_slow` failed without their fixes.
Also `damaged_directory_in_blackout.py`, among the fault cases. See [what the directory needs](../what-the-directory-needs.md).

## Cost

One more flag in a follower's answer to a heartbeat. A damaged range can pass to a node with no lane, which repairs the others but takes no writes until it has one or hands the lease on.
