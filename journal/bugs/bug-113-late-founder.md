# Bug 113: a founder that missed the founding counted as a lost disk

Found by: the simulator's seeds.

## How it showed

Seeds 2720212 and 2720305 of `--stores`, two of 400, never settled. In each, a founder was cut off while the cluster was founded, and two other
nodes of the five lost their disks in its first seconds. Three replicas of a range were then blank, and it elected nobody.

## Cause

It came of the first fix of [bug 7](bug-07-second-init.md). A founder that arrived after the founding could not be told from one that was initialised again,
so it started afresh as a newcomer. That made a third lost disk where only two were lost.

## Fix

No founder can be late any more. A [founding](../../docs/contributors/lost-disks.md#founding) waits until every founder has recorded, in its own log, that all the
others told it of no cluster. That record lets it in afterwards, so it needs no peer to remember it.

## Test

`a_founder_that_misses_the_founding_does_not_count_as_a_lost_disk`, `a_founder_keeps_its_place_though_every_disk_that_met_it_has_been_replaced`
and `a_founding_waits_for_every_founder`. The last replaces a test that wanted four founders of five to be enough, which is what is left of bug 7.

## Cost

Every founder must be up, once, before a new cluster serves. Four of five used to do. Each frame is two bytes longer.

## Tried and failed

On paper, keeping four of five, and letting a late founder in if no peer remembers an earlier store of its node. Once two disks are lost,
the two that remain may be those that never met that store.

## Attempts to break it

In 1,500 simulated foundings of two, three and five nodes, founders crashed and were cut off at random moments, and a minority were emptied or initialised again.
Every cluster settled, and no founder that had kept its disk gave it up.

A founder of three or five was also emptied, or initialised again, at 14 moments of the founding. Every cluster settled.
