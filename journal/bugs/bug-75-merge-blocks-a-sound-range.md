# Bug 75: a merge blocked a range that had all its replicas

Found by: the audit of 4ba760e.

## How it showed

A range was offered to its left neighbour, on five other nodes, which then lost its majority. The range
answered 503 until that majority was back.

## Cause

A merge is a two-phase commit, and the neighbour's log holds the decision. Placement merged neighbours
wherever they were.

## Fix

Only ranges with the same voters merge. Placement, or an operator's order, first moves the right-hand range,
which is small, to its neighbour's nodes. Balancing leaves such a pair where it is.

An order does without a minority of the neighbour's nodes, if they are down or leaving. The neighbour still cannot lose
its majority unless the range loses a replica too.

## Test

`ranges_on_different_cells_come_together_before_they_merge` and
`a_cluster_that_cools_merges_all_its_ranges_and_comes_to_rest_whatever_its_zones`, in the directory's scenarios.
`an_ordered_merge_does_not_close_a_range_that_has_all_its_replicas`, in `crates/testing/sim/tests/merges.rs`.

## Cost

A merge across cells first copies up to 4 MiB to each of five nodes, and comes some seconds later.

## Attempts to break it

The directory's toy cluster was run in 25 arrangements of one to seven zones, under a load that then stopped. The first
fix failed in 14 of them. In 12, balancing undid each move towards a merge, and replicas moved for ever. In two,
ranges never merged, because their voters differed in zone and the moves stayed within one. All 25 now end with one data range.

The first fix also left `range merge` as it was.

In 40 simulated runs, an ordered merge raced orders that moved the neighbour to three other nodes. Whenever the range was seen offered, the two had the same voters.
