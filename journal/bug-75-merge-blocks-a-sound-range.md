# Bug 75: a merge blocked a range that had all its replicas

## How it showed

A range was offered to its left neighbour, on five other nodes, which then lost its majority. The range
answered 503 until that majority was back.

## Cause

A merge is a two-phase commit, and the neighbour's log holds the decision. Placement merged neighbours
wherever they were.

## Fix

Placement merges only ranges with the same voters. It first moves the right-hand range, which is small
and cold, to its neighbour's nodes.

## Still open

`range merge` merges the ranges where they are. It could refuse, or move the range first, but then an
order would wait for any node of either range that is down. Move the range with `range move` first.

## Test

`ranges_on_different_cells_come_together_before_they_merge`, in the directory's scenarios. What is still
open is `known_issue_75_an_ordered_merge_does_not_close_a_range_that_has_all_its_replicas`, in
`crates/testing/sim/tests/merges.rs`.

## Cost

A merge across cells first copies up to 2 MiB to each of five nodes, and comes some seconds later.
