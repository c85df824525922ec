# Bug 19: after going on from the survivors, a range was never routed to again

Found by: the audit of 4ba760e.

## How it showed

The survivors had missed a split or a move that the directory knew of. Some nodes answered 503 for the
range's accounts for good, the replaced nodes were never ready, and the range could not split.

## Cause

The higher generation always wins, in the directory and in every cache, and the lost descriptor had
the higher. A lost term hid the new leader in the same way.

## Fix

The `Resume` of [bug 17](bug-17-two-ranges-serve-one-account.md) raises the generation to the next
multiple of 2³², above any that was lost, whoever remembers it. Terms are compared only between routes
whose generations lie within the same multiple.

## Test

`a_range_that_missed_a_split_is_routed_to_again` and
`a_range_that_missed_a_move_and_some_terms_is_routed_to_again`, in
`crates/testing/sim/tests/survivors.rs`.

## Cost

A range that has been revived shows a generation of ten digits.

## Attempts to break it

After the runs of [bug 17](bug-17-two-ranges-serve-one-account.md) on real nodes, transfers, reads through random nodes, and a further split all worked.
