# Bug 173: a cross-check failed if a range was slower than the retention window

Found by: the simulator's seeds (13000570, with `--stores`).

## How it showed

With a window of one second, the cross-check at the end of a run failed with "at: is older than the history that is kept". `range verify` would have said that too, though it takes no `at`.

## Cause

It picks a timestamp for each page of users' keys. The page waited for a range that was changing its voters, and by then the timestamp had left the window.

## Fix

The page is asked for again with a new timestamp, within the same ten tries as after any transient error.

## Test

`a_cross_check_outlasts_a_failover_that_is_longer_than_the_window`, in `crates/testing/sim/tests/transactions.rs`.

## Cost

None.

## Attempts to break it

`range verify --transactions` ran in a loop with a retention of 1 s and round trips of 40 ms, while two nodes of three were paused about 20 times.
Before the fix 14 of 380 runs failed with "older than the history that is kept", and after it none of 333.
