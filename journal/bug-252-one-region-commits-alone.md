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

The first version left three gaps:

| Gap | What closed it |
|---|---|
| Heartbeats measure a zone only once it has a replica, so a sixth zone could give its region a third vote. Two zones with no range in common were never measured against each other | A node pings one node of each zone that its heartbeats do not reach (`crates/core/node/src/health/zone_timer.rs`), and an unmeasured zone gets no vote. Empty heartbeats would have needed no new message, but they make two nodes each other's witnesses |
| A founder that never reported had no zone, so five zones counted as four | It counts as a zone of its own that was never measured |
| Three slow zones of five in one place looked like regions | There, round trips do not rise if each has grown by just the sum of its two ends' delays |

That last rule first held for every cluster. A tester of the fix (a model) then moved one zone of a cluster in two regions to a third. It passed for slow, and a payment was lost as before.
Round trips cannot tell the two apart, so such a zone now counts as moved: `a_zone_that_leaves_one_of_two_regions_is_a_third_until_it_is_close_again`.

## Test

`two_regions_serve_without_the_third_however_long_one_of_them_was_away`, in `crates/testing/sim/tests/slow_and_far.rs`. `crates/core/directory/tests/scenarios/regions.rs` has new directory leaders,
slow and unmeasured zones, decommissioning, orders, nine zones, and equal distances. `tests/faults/recoveries/one_region_commit.py` first had ten nodes, and often passed with the bug, since a repair could go to the far region too. With nine it was broken in 4 runs of 4 before the fix, and held in 2 of 2 with it.

## Cost

While a region is away, a range has three or four live voters where it had up to five. A region's last node cannot be decommissioned until it has a successor.
A cluster of five zones or more that are not all close has one more directory row for each pair of zones, which is a new variant in stored format 11.
In a cluster of five zones or more, a node sends ten pings a second to each zone in which it shares no range.

## What is left

- `init` and `recover` know no distances. If they give a region a majority, `status` fails until placement has moved a vote.
- In two regions of three and two zones, a slow zone of the three looks like a third region until it is quick again. If it is lost meanwhile, it keeps its votes.
- A cluster in one place that is spread out so that its round trips grow exactly as slow zones' would, as over links that all pass through one hub, is still taken for one place.
