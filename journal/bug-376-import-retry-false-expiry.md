# Bug 376: after an import, a hold's retry said that it lasted 30 days

Found by: a tester of the operator's tools (a model).

## How it showed

The hold had an hour left. The retry of an adjustment of its legs said the same.

## Cause

Both records kept the import's provisional life.

## Fix

A hold that stays open is placed with its own expiry, and then at once given the provisional life if later lines need it. An adjustment of only its legs is made between two such steps too.

## Test

`a_hold_keeps_its_expiry_and_its_answers_whatever_became_of_its_accounts`, and `tests/faults/imports/import_retry_has_false_expiry.py`, which failed without the fix.

## Cost

Up to two more adjustments for each line of a hold that has under a day left. An import that is interrupted between two of those steps must be run again before the hold expires.

## What is left

That risk of a lost capture is why a hold with under half an hour left, or one that has ended, still answers with the provisional life (`import_retry_has_false_expiry.py brief`).
An adjustment that gave a life counts it from its new timestamp. A look-up has the true expiry. Exact answers with no risk would need a record that holds another expiry than the one it sets, which is a new stored type.
