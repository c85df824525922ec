# Bug 148: a log that has lost its engine refuses every rescue

Found by: the simulator's seeds.

## How it showed

`tally-sim --seed 7801047 --stores` never settled. A range of three had two sound replicas, and both had restarted. The third node had lost part of its store, and had
the range's log but no replica. Nothing was lost, but the range had no leader for good.

## Cause

Two voters of three that have restarted need the third, so they offer it a rescue. Their snapshots were as of entry 594, which they had applied. The third node's log was empty, and began
at entry 595. A node takes no snapshot that may lack something that it has acknowledged (`StoppedReplicas::is_covered_by`), and with no leader the two never apply 595.

## Still open

No fix has been tried. A store that has forgotten counts as blank, so its log may need no such protection. Or a rescue could bring the sender's later entries with it.

## Test

`known_issue_148_a_log_without_its_engine_takes_a_rescue_from_before_its_start` replays that seed, and is expected to fail.

## Tried and failed

Scripted scenarios that cut the power just after a snapshot or a truncation did not show it: the other replicas always knew that the entry was committed.
