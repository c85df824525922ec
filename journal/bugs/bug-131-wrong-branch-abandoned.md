# Bug 131: an order to abandon a branch could hit the wrong one

Found by: a review of the fix of bug 121.

## How it showed

By reading the fix of [bug 121](bug-121-two-directories.md), and then in the directory's toy cluster. In both cases every node would have dropped the only replicas of a range.

## Cause

- A revived directory serves, so it can move. Two late reports from an earlier leader then showed a revived range with a newer one serving all its keys. The directory
  ordered that branch dropped, which was its own.
- An order stood for as long as its directory leader did, and named only a range and a branch. A branch was numbered by its candidate and the branch before it. So a
  node that had since been emptied could give a later revival of that range the same number.

## Fix

The directory never abandons the branch that it is on. It repeats any other order only while the newer ranges still serve, and sends their routes with it. A node keeps a
replica that is as new as those. Branches now also get [random numbers](bug-119-two-histories-mix.md#attempts-to-break-it).

## Test

`a_directory_never_abandons_its_own_branch` and `a_branch_is_abandoned_only_while_a_newer_range_serves`, in the directory's scenarios. They hand the
directory its reports. In the simulator, a deposed leader's report reached its successor, but never twice with a move in between. No test shows the node's own check.

## Cost

While an order stands, the answer to each report has one more route.

## Attempts to break it

The fix was read, and 120 new random recoveries were run. None failed. No run was aimed at the node's own check.
