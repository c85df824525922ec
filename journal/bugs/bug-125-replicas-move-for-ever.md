# Bug 125: placement moved the same replicas back and forth for ever

Found by: a run of the directory's toy cluster.

## How it showed

In the directory's toy cluster, with seven nodes in four zones, two ranges swapped a replica between the two nodes of one zone, without end.

## Cause

A node is assigned to the cell with whose anchor it shares the most ranges. With five voters in four zones, a range can be on two anchors, and it counted for
both cells. When the counts were nearly even, its move to its home's member made that member change cells.

## Fix

Only ranges on one anchor are counted.

## Test

`ranges_on_two_anchors_do_not_move_for_ever`, in the directory's scenarios.

## Cost

A cluster of fewer than five zones may infer other cells than before, and move some replicas once.

## Tried and failed

Letting ranges on two anchors break ties. The counts were tied.

## Attempts to break it

360 random toy clusters, of 5 to 12 nodes in 3 to 5 zones, each had up to four nodes join or leave. Placement came to rest in all.
