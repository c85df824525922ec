# Bug 381: on a blank cluster, a request that named its history could not reach the directory

Found by: a tester of the untried fixes (a model). The fix of [bug 277](bug-277-stream-across-restore.md) caused it, and no release had it.

## How it showed

Before the first write, SQL's `actions`, and the action log, tokens and `range verify` with a history named, ended as `unavailable`.

## Cause

Each request asks its own range for the history, and the directory has none.

## Fix

For a key of the directory, the client asks the first range after it.

## Test

`a_request_that_names_a_blank_clusters_history_reaches_the_directory`, which failed without the fix, and `tests/faults/backups/directory_of_a_blank_cluster.py`.

## Cost

Such a request needs that range too, until its client knows the history.
