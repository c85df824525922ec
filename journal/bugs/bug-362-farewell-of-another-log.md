# Bug 362: a plan applied one replica's farewell to a log that lacked its last entries

Found by: a tester of the recovery's fixes (a model), by reading. No release had it.

## How it showed

Only in a unit test. A stopped leaseholder's log ends with entries that have not committed. Another survivor has replaced them with an entry of a later term, which has not committed either, and so has the best log.
The lost nodes may yet have committed the first entries. The plan took the best log to be complete up to the first one's lease, so `verify` would not have looked for lost rows of the action log, or for readers of lost keys, below that.

## Cause

The plan reasoned that the best log has every committed entry of the others. But a farewell's lease speaks for its whole log.

## Fix

A replay notes where each term ends, from the last that is known to have committed. A lease counts only for a log that has all of the farewell's, or knows of a commit in a later term (`Replayed::supersedes`).

## Test

`a_farewell_holds_for_another_log_only_if_that_lacks_nothing_which_could_commit`, in `crates/core/recovery/src/plan/tests/moments.rs`, which fails without the fix.

## Cost

None.
