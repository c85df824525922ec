# Bug 194: a node doubted its own sound engine after a crash

Found by: the simulator's seeds (13122772).

## How it showed

Every node crashed. One started again on the only disk that it ever had, and found that "the engine is older than the log". That was one of about 25,000 seeds, and has not been seen on real processes.

## Cause

Not established. By reading, `Identity::save_in_engine` can queue the engine's record with the mark of that moment. If a sync then raises the mark in the same turn, an earlier batch is stamped with the newer one.
The engine ends with the older mark, while the log notes the newer as flushed. No data would be missing.

## Still open

No fix was tried. If that is the cause, the record should be written only when a batch is stamped.

## Test

`known_issue_194_a_node_that_loses_power_does_not_doubt_its_engine` replays the seed, and is expected to fail. A change to the protocol gives that seed another run, so it may pass without a fix.
