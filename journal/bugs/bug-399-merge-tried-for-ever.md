# Bug 399: placement kept stopping a range that could not merge

Found by: a reader of the admitted limits (a model). It was left over from [bug 90](bug-90-large-payer-merge.md).

## How it showed

In a scenario, a range with too many of one payer's archived ids stopped serving for each of placement's requests to merge it, once its back-off had passed.
And while the archive was down, a range that would have fitted was "too large to merge".

## Cause

Those ids count in no estimate of a range's size, and the range forgot what its exact count had shown. Any failure to rebuild the ids was taken for too many of them.

## Fix

A leader whose range proved too large refuses placement's merges without stopping, until the range's bounds or replicas change, or its estimate falls. An operator's merge is still tried.
A failure of the archive counts as a merge that did not finish, and is tried again.

## Test

`placement_stops_a_range_with_too_many_archived_ids_only_once` and `a_range_is_not_taken_for_too_large_because_the_archive_is_down`, in `crates/testing/sim/tests/archive/large_payer.rs`. Both failed without the fix.

## Cost

None. The finding is kept in memory, so each new leader of the range tries once.
