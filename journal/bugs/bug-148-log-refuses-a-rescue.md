# Bug 148: a log that has lost its engine refuses every rescue

Found by: the simulator's seeds.

## How it showed

`tally-sim --seed 7801047 --stores` never settled. A range of three had two sound replicas, and both had restarted. The third node had lost part of its store, and had
the range's log but no replica. Nothing was lost, but the range had no leader for good.

## Cause

Two voters of three that have restarted need the third, so they offer it a rescue. Their snapshots were as of entry 594, which they had applied. The third node's log was empty, and began
at entry 595. A node takes no snapshot that may lack something that it has acknowledged (`StoppedReplicas::is_covered_by`), and with no leader the two never apply 595.

The node answers each candidate with its log's commit index (`RaftMessage::farewell`), which should have told them. But a snapshot reset the stored commit index to zero,
and raised it again only in memory. While the engine was there, that did no harm.

## Fix

A replica that opens writes the commit index and the term that its state implies (`group/log.rs`). The candidates then learn that entry 595 is committed and apply it, and their next rescue is taken.
Nothing is given up.

## Test

`a_log_without_its_engine_tells_the_others_that_its_snapshot_was_committed`, in `crates/testing/sim/tests/stores.rs`. Without the fix the range had no leader on each of 32 world seeds.
It replaces the replay of the seed, which [another fix](bug-144-earlier-try-takes-over.md#a-replica-mixed-two-histories) gave another run.

## Cost

One more small record in the log, when a replica opens with a commit index that is behind its state.

## Tried and failed

Scripted scenarios that cut the power just after a snapshot or a truncation did not show it: the other replicas always knew that the entry was committed. The test slows their disks first.

Letting a store that has forgotten take any rescue also ends the stall. But its log may have the last copy of a commit, or be the only sign that the others have lost one, so that was not kept.

## Attempts to break it

On five real processes under load, one node lost its engine five times. Three of those were soon after it had taken snapshots, and in two of the three all the others restarted too. Each time every node was ready
within three seconds. Three nodes also lost their engines at once, and came back by the runbook. No read was wrong. Nothing there made the other voters forget a commit, so the stall itself was not staged.
