# Bug 252: one region commits alone

Found by: a tester of the manuals' promises (a model). 05fafd51 has it. **It is open:** a fix was built, and is not merged.

## How it showed

Ten nodes lay in three regions, with two, two and one of each range's votes. After region B had been cut off for a minute, A had three. A then acknowledged a payment alone, and the payment was lost with A.
`tests/faults/recoveries/one_region_commit.py` shows it.

## Cause

Placement knows zones, and not regions. A repair takes any zone with the fewest votes. So does decommissioning, and nothing checks an operator's move.

## The design

The directory stores the least round trip between each two zones. Zones are joined closest first, and regions end where the next round trip is over 1.5 times the last, plus 3 ms.
Stored round trips rise only while they show no regions and the latest ones do, so neither an outage nor a slow node breaks up a region.
Where no region has half of the zones, neither placement nor an order gives one half of a range's votes. The range keeps its silent voters instead, and so does a silent zone that was never measured.
A region that has a majority already fails `status`, and loses a vote once another region has a node for it.

| Rejected by reasoning | Why |
|---|---|
| The grouping that chooses the home of leases | It follows the latest reports, so the outage that starts a repair changes it |
| A fixed distance between regions | Zones that are all about that far apart would be grouped by noise |
| Least round trips that never rise | A lab begins in one place, and is spread out afterwards |
| The least of a sliding window | A node that is slow for longer than the window leaves its region |

## What was tried

With that design built, the script held in three runs of three. The directory's scenarios passed, with eight new ones, and so did a new one in the simulator.

All 587 of the simulator's tests passed with it in the end, but too late to merge it. [The patch](bug-252-one-region-commits-alone.patch) has the code, tests and manual.
It leaves gaps: a new zone is measured only once it has a replica, so it can briefly give its region a third vote, and a founder that never reported has no known zone.

The new rows change the run of any seed whose five zones are far apart. Before bug 240 was fixed, that made seed 31 with bad blocks end in an unknown outcome, after an interrupted call and overloads. It passed afterwards.
