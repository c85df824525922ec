# Bug 641: over a third of the simulator's seeds moved no money

Found by: reading a sweep's last line. It had 60 commits for each seed, where [an early sweep](../shape-of-the-node.md) had 215. It is a fault of the tests, and not of the product.

## How it showed

Of seeds 1000 to 1099, 37 committed no transfer. They passed, on declines and reads alone. It is not known since when, so earlier counts of seeds overstate what was checked.

## Cause

The workload opened each account with two requests at time zero, and four of its five timeouts are 2 s or less. In the runs that were traced, a new cluster of three or five first served after 2.2 s.
So the bank, which all money comes from, often stayed unopened until a random request happened to open it.

## Fix

Each opening is sent again until it is answered, or the run ends. That gives every seed another run. 9 of the same 100 seeds still commit nothing, and were not looked into. A plain seed costs about 1 s of one core, as before.

## Test

`a_slice_of_seeds_passes` now fails if a quarter of its seeds commit nothing.
