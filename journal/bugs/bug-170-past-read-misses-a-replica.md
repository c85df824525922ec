# Bug 170: without a majority, a past read can miss the one replica that could answer it

Found by: a tester, on real processes.

## How it showed

Four of five nodes were killed, and one of those was started again. Through the node that had never stopped, 10 of 10 reads of a past moment were answered. Through the restarted node, 6 of 10 were,
and the others were `unavailable`. No answer was wrong.

## Cause

A restarted replica has no safe time, so only the other survivor can answer. The router sent about six copies of such a read, to voters that it picked by rotation,
skipping those that it knew to be down. It then waited for a leader, which never came. The copies could all miss that one replica.

And a router with no route to the range got none, if the directory had no majority either: a replica with no leader answered its probes only with `unavailable`.

## Fix

The router notes which voters have had a copy, and asks each other one that it can reach before it waits for a leader (`Pending::next_follower`).
A replica that has had no leader for 2.4 s answers a probe that has waited in vain with its route.

## Test

`a_past_read_finds_the_one_replica_that_can_answer_it`, which was an expected failure.

## Cost

A read that goes to a follower allocates a short list. No format changes.

## Tried and failed

The change to the router alone left the test failing. And when no voter got a second copy at all, the slowest request of `a_chain` took 51 ms, where 50 are allowed.
So the first copies go as they did.

## Attempts to break it

With four of five nodes killed and one restarted, 10 of 10 past reads through the restarted node were answered, rightly, in up to 1.7 s. Before the fix none of those 10 was.
Strong reads and writes were still `unavailable`, and the refused writes never took effect. An audit of that moment took 13 s through the other survivor, and had no answer within 15 s through the restarted one.
