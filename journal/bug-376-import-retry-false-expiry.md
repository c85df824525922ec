# Bug 376: after an import, a hold's retry says that it lasts 30 days (open)

Found by: a tester of the operator's tools (a model).

## How it showed

The hold had an hour left. The retry of an adjustment of its legs said the same. A look-up has the true expiry.
An adjustment that gave a life also counts it from its new timestamp, and a hold that was extended can tell of its last expiry.

## Cause

The records keep the import's provisional life, if the hold had ended or had under a day left.

## What was tried

A hold with half an hour left was placed with its own expiry, and then at once given the provisional life. I took the window between those writes for small. But a round has thousands of holds in it at once.
A tester (a model) killed an import and ran it again an hour later, and 952 of 3,000 captures came over. That is worse than the bug, so it is undone (`tests/faults/imports/import_resumed_after_an_hour.py`).

Exact answers with no such risk need a record that holds another expiry than the one it sets, which is a new stored type.

## Test

`tests/faults/imports/import_retry_has_false_expiry.py` is expected to fail.
