# Bug 228: under light load, placement swapped ranges between cells for ever

Found by: counting the replicas that [a zone's outage](../zone-outages.md) moves.

## How it showed

With the wait for a zone in place, 25 real nodes still moved 225, 145 and 15 replicas around three outages. I blamed the outage, and then the load generator, which reads every account as it starts.
That does cost 184 moves, once. But a control with no outage moved **655 replicas in 90 s**, at a steady 200 transfers a second. No answer was wrong.

## Cause

One range held the long history of the account that had funded the rest. So its cell had too many bytes, and to make up for that, too few ranges and too little load. Both rules for balancing cells stayed switched on.

Each move must lower the sum of both imbalances, which should end that. But a range had one or two operations a second, so its measured load was mostly chance. The rule for bytes sent away a range that seemed idle, and the rule for load brought
in one that seemed busy. Each move was a gain, and a few seconds later the two ranges were alike again. The tolerance already widened for noise, but only in the cells' totals.

## Fix

While the cluster's load is light, a range counts as average for moves between cells, unless it is three standard deviations away (`Projection::known_load`).

## Test

`a_large_idle_range_under_light_load_does_not_keep_the_others_moving`.

## Cost

Below about 800 operations a second for each node, cells are not balanced for small differences between their ranges' loads. A sweep of reads over all accounts still moves some ranges while it lasts.
