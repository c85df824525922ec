# Bug 21: decommissioning or a repair gave one zone a majority

Found by: the audit of 4ba760e.

## How it showed

With two spare nodes in zone 1, the only nodes of zones 2 and 3 were decommissioned. They did not
wait, as the runbook says that they do, and zone 1 got three of every range's five votes.

## Cause

A repair took the least crowded zone that had a free node, however crowded that was. The rule that
no zone of three gets half the votes was applied only to the number of voters.

## Fix

Every move that placement makes across zones asks `Projection::has_room`. A leaving node's vote goes
to no zone that would then have more than its own had. A lost node's may, but of three zones or more
none gets half. A voter with nowhere to go does not hold up the range's other repairs.

An operator's `range move` is still obeyed, and four founders in three zones still give one zone
half. `status` and `range verify` fail in both cases.

## Test

`a_leaving_node_keeps_its_replicas_rather_than_crowd_another_zone` and
`no_repair_gives_a_zone_half_the_votes`, in the directory's scenarios.

## Cost

A range may keep a dead voter beside spare nodes. A zone cannot be decommissioned without another to
take its place: stop its nodes, and repair does what is safe.

## Attempts to break it

In the runs of [bug 20](bug-20-zones-folded.md), replicas left a dead or leaving node wherever these rules allow, and stayed elsewhere. With four nodes in one zone and one in
each of two others, the loss of a lone node gave its ranges a fourth voter, in the large zone, which then had half of the votes for good. `has_room` had counted on five
voters, as if there were two zones. It now counts the zones of the range's absent voters too. The test is
`a_zone_that_is_away_does_not_make_room_for_a_fourth_voter_in_a_large_one`.

Later, 40 toy clusters of three to six zones each had five random joins, deaths, returns and decommissions. No zone came to rest with half of a range's votes. One cluster
never came to rest, which was [bug 125](bug-125-replicas-move-for-ever.md).
