# Bug 442: a blank cluster can hold its first write for as long as two nodes are down

Found by: a tester of the fixes of regions and recovery (a model). It came with the wait for the first write in [bug 252](bug-252-one-region-commits-alone.md), so no release has it.

## How it showed

Five seeds lay in one place, in zones 1, 1, 2, 3 and 4. Nothing had been written. The nodes of zones 3 and 4 died, and the other three restarted. Every write was then `unavailable`, and neither `/readyz` nor `status` said why.

## Cause

A cluster in one place stores no round trips. After the restart only two zones of four can be measured, which does not show that no region has most of the votes.

## Fix

[Regions are now declared](bug-252-one-region-commits-alone.md#regions-are-declared), so nothing waits for a measurement, and the directory is not asked. A leaseholder refuses a write only if its own table has three regions or more, and all the range's voters are in one.
`status` says so. To store that the first write had been allowed was the other option, and would have kept the inference.

The same stall could have come back, since a leader that does not know a silent voter's region waits for that voter. So nodes store their peers' zones.

## Test

`a_blank_cluster_takes_a_write_with_three_nodes_of_five` and `seeds_in_one_region_take_no_write_until_another_has_a_vote_though_two_of_them_die`, in `crates/testing/sim/tests/regions.rs`.
On real nodes, `tests/faults/recoveries/held_write.py` and `seeds_in_one_region.py`.
