# A replica whose snapshot outlasted the log never caught up

Found by: the audit of 4ba760e.

## How it showed

In the simulator, with a small limit on the log, an emptied node took 60 snapshots of one range under steady load, and was never less than 162 entries behind.

## Cause

A node whose logs are over their limit truncates them past the members that lag. That included a member whose snapshot was on its way, so that each
snapshot ended below the log's first entry.

## Fix

A leader keeps the log from a snapshot's index, until the receiver has caught up with the majority or has fallen silent. It gives up once that log is
twice the size of the range, since a new snapshot is then cheaper.

## Test

`a_replica_whose_snapshot_outlasts_the_logs_limit_catches_up`, which is the first reproduction.

## Cost

While replicas catch up, a node's logs can pass their limit by twice the size of those ranges. A replica still cannot catch up if its range logs
twice its own size while one snapshot is sent. The remedy for that is a higher rate for snapshots.

## Attempts to break it

In the simulator, 1.5 or 3 s into the catch-up, the receiver lost power, or the leader did, or the lease was moved. Under the same load, the replica caught up within
11 s of its start in all six runs, against 4 s undisturbed.
