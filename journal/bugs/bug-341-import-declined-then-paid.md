# Bug 341: an import called a line declined, and a late copy then paid it

Found by: a tester of the Rust client (a model). 05fafd51 had it.

## How it showed

A connection broke, and its last bytes arrived late. The import stopped with `insufficient_funds` and exit code 2. The payer was topped up, and the late copy moved the money.

## Cause

A sequence that stops records nothing, so nothing bars a lost copy. The import did not keep track of lost copies.

## Fix

It does now, through all tries at one line, and stops with an unknown outcome and exit code 5 (`tallydb/src/import/transfers.rs`). To record the decline would bar the copy, but would use up the id.

## Test

`a_line_is_not_called_declined_while_a_lost_copy_may_commit_it`.

## Cost

After such a fault it takes one more run to learn the cause. That run cannot know of the first one's lost copy.
