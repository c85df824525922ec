# Bug 185: `outcome_unknown` can hide that the archive is at fault

Found by: a tester, on real processes.

## How it showed

With one archive file missing, 67 of 5,916 retries got 504 `outcome_unknown`. The documents promise 503, and a `detail` that names the fault. No answer was untrue.

## Cause

The retry of a declined capture, void or atomic batch finds its own record, and then looks up another for the reason. Any failure of that look-up is `outcome_unknown`,
since the decline is recorded, and every other error says that nothing changed.

## Fix

The client cannot tell a retry from a first try, for which 503 would be untrue. So the code stays `outcome_unknown`, and the `detail` says that the request was declined, and what is wrong with the archive.
In Rust that is a new error, `ReasonArchived`.

An atomic batch could nearly have had 503, since its records are archived only if the decline is old. But a client that was paused after its first try would then be told that nothing had changed.

## Test

`a_retry_that_needs_a_damaged_file_says_so`, which was an expected failure.
