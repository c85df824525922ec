# Bug 1240: a recovery took a range from a disk that had missed a restore, and said that nothing was lost

Found by: a tester of the operator's tools (a model).

## How it showed

A node was down while a backup was restored, or a standby was first loaded. Later a majority was lost. A span with no other replica was taken from that node's blank range.
The plan said "None from before is lost". The cluster opened without restored accounts, and its audit did not balance. If it stayed shut, its salvage restored the same books.

## Cause

A restore is the one thing that writes below a range's closed timestamp. The plan took that timestamp from the blank replica all the same, and never looked at a replica's `Contents`.

## Fix

The plan refuses to take a range from a replica that is shut for a restore, or that is blank while any survivor knows of a restore (`crates/core/recovery/src/plan/restores.rs`).
If every survivor is blank, none could know. So the plan refuses those too, unless they have every commit. They hold nothing that a new cluster would lack.

## Test

`crates/core/recovery/src/plan/tests/restores.rs`, `tests/faults/recoveries/blank_range.py` and `blank_disk.py`.

## Cost

Such a cluster goes back to a backup, and so loses the later commits of its sound ranges too, which a recovery could not have shown to be whole.
