# Bug 441: `recover apply` could not lock a log that it had just closed

Found by: the whole test suite, once, on a busy machine.

## How it showed

A test that recovers a lab failed with "Failed to lock file" in `apply`.

## Cause

`apply` opens the store twice, and raft-engine does not wait for its `flock`. The tests run `apply` in a process whose other threads start nodes. A child shares every open file until it runs its program, and so can hold the first opening's lock.
That is inferred: the holder was not seen. The data dir's own lock is waited for, so only a second opening under one such lock is exposed.

## Fix

The steps of `recover` wait for the log's lock before they open the store.

## Test

`a_log_is_waited_for_until_its_lock_is_free`. The race itself was not staged again.

## Cost

None.
