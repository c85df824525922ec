# Bug 170: without a majority, a past read can miss the one replica that could answer it

Found by: a tester, on real processes.

## How it showed

Four of five nodes were killed, and one of those was started again. Through the node that had never stopped, 10 of 10 reads of a past moment were answered. Through the restarted node, 6 of 10 were,
and the others were `unavailable`. No answer was wrong.

## Cause

By reading: a restarted replica has no safe time, so only the other survivor can answer. The router sends about six copies of such a read, to voters that it picks by rotation
(`Pending::follower`). It then waits for a leader, which never comes. The copies can all miss that one replica.

## Still open

No fix has been tried. The router could ask each voter that it can reach before it waits for a leader.

## Test

`known_issue_170_a_past_read_finds_the_one_replica_that_can_answer_it` is expected to fail.
