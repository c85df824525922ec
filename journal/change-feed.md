# A change feed with no log of its own

**Decision.** The feed scans every range for the commits in a window of time, and sorts them. Its cursor is a timestamp.

**Status.** In use.

**Prior art.** CockroachDB's changefeeds and their resolved timestamps; Spanner's change streams; the low watermarks of Akidau et al., "MillWheel" (2013).

## The problem

Nothing could get data out but a full scan. Spanner and CockroachDB order their feeds only for each key, which leaves a ledger's consumer to put
a transfer's legs together again.

## Options

Only the last was built.

| | Why not |
|---|---|
| Each leaseholder pushes what it applies, as CockroachDB's rangefeeds do | It is work on the node's thread, which is the first to run out. It needs a queue for each consumer, a way to follow splits, and scans as well for anyone who falls behind |
| Read the Raft logs | They are truncated, and are in order of log, not of timestamp |
| Write each commit a second time, under its timestamp | More bytes for every transfer, for good, whether or not anybody reads them |
| **Scan windows of time** | History is already [stored by time](history-by-time.md), and a scan already waits for the safe time and for its fence |
