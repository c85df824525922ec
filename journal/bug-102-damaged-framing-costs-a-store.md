# Bug 102: damage to what a store needs in order to open still costs the whole store

## How it showed

Three of five nodes each had one bad bit in the header of a batch of their log. All three set their stores aside, with their votes.
This is what is left of [bug 11](bug-11-one-bad-bit-costs-a-store.md).

## Cause

These belong to no one replica: the framing of the log's batches and the last batch of each log file, the manifests, a table file's
footer and top index, and the root of an index of ids. If one is damaged, raft-engine or RocksDB cannot open, or cannot say what it has
lost. A purge that must copy a damaged entry fails in the same way. The node then sets its store aside, whatever its peers have done.

## Still open

Ranges that lose a majority in this way stop, and the runbook's steps for a lost majority apply. Commits that only those nodes held
are lost then. Waiting for the peers' consent would not help, since a store that cannot open cannot vote either. A fix needs a
second copy of the votes and of each entry's term, apart from the log, and a way to open RocksDB without one of its files. It has
not been tried.

## Test

`tests/faults/bad_log.py framing` is expected to fail.

## Cost

None.
