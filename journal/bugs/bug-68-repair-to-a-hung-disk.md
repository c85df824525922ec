# Bug 68: repair picked a node whose disk hung, and never picked again

Found by: the audit of 4ba760e.

## How it showed

Ranges stayed at four replicas, and then three, beside healthy spare nodes. `status` succeeded.

## Cause

A node with a hung disk went on reporting, and was only *unfit*, so it could be given replicas. The
move was asked for again as long as the node reported, and a range with a learner took no other change.

## Fix

A report says whether the node's log hangs, and a node that is offered a snapshot syncs its log to find
out. Placement takes a hung log for silence: the node gets no replica,
a move to it is not asked for again, and after `repair_after` its own replicas are rebuilt. A learner
on a node that cannot be used no longer holds up a repair. `status` fails while such a node has replicas.

A node whose log works and whose engine alone hangs is still not noticed.

## Test

`a_repair_does_not_wait_for_a_disk_that_hangs`, in `crates/testing/sim/tests/placement.rs`.

## Cost

One field in a report, and one sync for each snapshot. A range can have two learners for half a minute.

## Attempts to break it

In the simulator, the disks of one, two, three, four and all of ten nodes hung for 40 s. Every range that kept its majority was rebuilt on sound
nodes, and every run recovered once the disks answered.
