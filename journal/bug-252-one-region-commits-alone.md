# Bug 252: one region committed alone

Found by: a tester of the manuals' promises (a model). 05fafd51 has it.

## How it showed

Ten nodes lay in three regions, with two, two and one of each range's votes. After region B had been cut off for a minute, A had three. A then acknowledged a payment alone, and the payment was lost with A.

## Cause

Placement knew zones, and not regions. A repair took any zone with the fewest votes. So did decommissioning, and nothing checked an operator's move.

## Fix

The directory keeps the least round trip between each two zones (`crates/core/directory/src/distances.rs`), and groups the zones at a gap in those (`crates/core/directory/src/regions.rs`).
Where no region has half of the zones, neither placement nor an order gives one half of a range's votes. The range keeps its silent voters instead.
A region that has a majority already fails `status`, and loses a vote as soon as another region has a node for it.

These designs were rejected by reasoning, and not built:

| Design | Why not |
|---|---|
| The grouping that chooses the home of leases | It follows the latest reports, so the outage that starts a repair changes it |
| A fixed distance between regions | Zones that are all about that far apart would be grouped by noise |
| Least round trips that never rise | A lab begins in one place, and is spread out afterwards |
| The least of a sliding window | A node that is slow for longer than the window leaves its region |

So round trips rise only while the stored ones show no regions and the latest ones do.

## Test

`two_regions_serve_without_the_third_however_long_one_of_them_was_away`, in `crates/testing/sim/tests/slow_and_far.rs`. `crates/core/directory/tests/scenarios/regions.rs` has new directory leaders,
slow and unmeasured zones, decommissioning, orders, nine zones, and equal distances. `tests/faults/recoveries/one_region_commit.py` was broken before the fix, and holds with it.

## Cost

While a region is away, a range has three or four live voters where it had up to five. A region's last node cannot be decommissioned until it has a successor.
A cluster of five zones or more that are not all close has one more directory row for each pair of zones, which is a new variant in stored format 11.

## What is left

- A zone is measured only once it has a replica. With more than five zones, a new zone can therefore give its region a third vote until it has been measured and that vote has moved again.
- A founder that never reported has no known zone, and does not count as one.
- Three zones of five whose links are all slow for 10 s look like three regions, until one of them is quick again.
