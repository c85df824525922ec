# Bug 120: a revived range reopened below timestamps that a lost tenure had served

Found by: an attempt to break the fix of bug 17.

## How it showed

In random recoveries, the simulator's check of leases failed, though no two leases ran at once.

## Cause

The survivors' log ended between two tenures, as it does during a merge or a lease transfer. A leader that finds the last tenure closed starts just above that
tenure's timestamps, and waits for no lease. But later tenures had been lost.

## Fix

`Revive` marks a tenure as open. The next one then starts above every lease that its quorum may have promised, and a node on a new disk assumes that it promised
up to its start.

## Test

`a_range_that_went_back_starts_above_all_that_its_lost_tenures_served`.

## Cost

None that shows: the roll call takes longer than any lease.

## Attempts to break it

In 100 simulated runs the survivors were killed or cut off within 16 ms of an order to split, merge or move a lease, with ε of 4, 100 or 400 ms. The others served
reads, and then lost their disks. In 78 runs the cluster became whole, and its leases and history were right. In the other 22 the range had missed a merge, and stayed closed.
