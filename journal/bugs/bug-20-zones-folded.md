# Bug 20: a zone that was given up still counted

Found by: the audit of 4ba760e.

## How it showed

After zone 3 had been replaced by a zone 6, ranges had two voters in one zone for good, so the loss
of two zones stopped them. `status` succeeded.

## Cause

Placement ranked the zones of all nodes that had ever been members, and folded the ranks into five.
Zones 1 and 6 were one, and the place of zone 3 stayed empty.

## Fix

Only zones with a node that is staying are ranked. `status` and `range verify` fail while a zone has
more of a range's votes than it must.

## Test

`a_zone_that_was_given_up_for_another_no_longer_counts`, in the directory's scenarios, and
`status_fails_if_a_zone_has_more_votes_than_it_must`.

## Cost

In more than five zones, the loss of one changes which are folded together, and replicas move.
`range verify` now needs the directory to answer.

## Attempts to break it

The directory's toy cluster was run in 25 arrangements of one to seven zones, even and uneven. In each, a node of the first zone or of
the last was killed or decommissioned. Placement came to rest every time.
