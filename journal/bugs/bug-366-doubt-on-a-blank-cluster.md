# Bug 366: on a blank cluster, the Rust client forgot a try that was in doubt

Found by: a tester of the fixes to answers (a model), by reading. The fix of [bug 277](bug-277-stream-across-restore.md) caused it, and no release had it.

## How it showed

Only against a stand-in for the nodes: a try was lost, the next met a conflict, and the answer said that no copy could still commit.

## Cause

There each try is a request of its own to the router. The loop kept the doubt for a later failure, but not for a conflict or a stop.

## Fix

It marks those answers as the router does, by the same function, `Response::with_lost_copy`.

## Test

`a_try_that_was_lost_on_a_blank_cluster_keeps_its_call_in_doubt`, which failed without the fix.

## Cost

None.
