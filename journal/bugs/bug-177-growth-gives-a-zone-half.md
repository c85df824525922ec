# Bug 177: growing from three voters to five gave one zone half of the votes on the way

Found by: a tester, on real processes.

## How it showed

Three nodes in three zones were joined by a fourth in zone 1 and a fifth in zone 2. Zone 1 was lost while they filled. 5 of 20 ranges and the directory stopped, until it was back.
The cluster survived the same loss before and after.

## Cause

Placement added one voter at a time, and judged a zone's share by the five that it wanted. So a range went by way of four voters, two of them in one zone.
Ranges with the fewest voters went first, so nearly all were in that state together.

## Fix

A range whose three voters are in three zones takes a fourth in one of those zones only together with a fifth. Both join as learners, and one joint change promotes them (`Reshape::Grow`).
Each of its two majorities survives the loss of any zone.

## Test

`three_zones_survive_the_loss_of_one_while_they_grow_to_five_nodes`, in `crates/testing/sim/tests/placement.rs`, loses the zone at each of the first 16 steps. The seeds with three founders and two or three spares grow in the same way.

## Cost

There is a new request, which is part of format 10 of messages.
A range keeps three voters until both newcomers have caught up.

## Considered and rejected

Finishing each range before beginning the next needs no new request. But each would still have four voters for as long as a snapshot takes.

## Attempts to break it

Zone 1 was lost when 6 of 21 ranges had grown. No range had four voters, and all 20 data ranges took a transfer. Under load, growth also finished with right balances when a newcomer died for good, when nodes were killed eight times,
and when both newcomers were in one zone until a third came. Four replicas showed only in single samples, where node 4 appeared to be taking the place of node 1, in its zone.
