# Bug 185: `outcome_unknown` can hide that the archive is at fault

Found by: a tester, on real processes.

## How it showed

With one archive file missing, 67 of 5,916 retries got 504 `outcome_unknown`. The documents promise 503, and a `detail` that names the fault. No answer was untrue.

## Cause

The retry of a declined capture, void or atomic batch finds its own record, and then looks up another for the reason. Any failure of that look-up is `outcome_unknown`,
since the decline is recorded, and every other error says that nothing changed.

## Still open

The client cannot tell a retry from a first try, for which 503 would be untrue. `outcome_unknown` could carry the cause, but has no place for one. That was not tried.

## Test

`known_issue_185_a_retry_that_needs_a_damaged_file_says_so` is expected to fail.
