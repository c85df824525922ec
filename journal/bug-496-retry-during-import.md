# Bug 496: during an import, the retry of an old decline moves money

Found by: a tester of imports (a model). **Open.**

## How it showed

A client reached the new cluster while an export of over 16,000 lines was going in, against the manual's advice. It sent again a transfer that the old cluster had declined, and that was paid.
The import then stopped at that transfer's record, and the cluster gave no export. Nothing was paid twice.

## Cause

[Clients are not shut out](sealed-export.md#what-is-empty), and an export's records follow its changes.

## Options

| | |
|---|---|
| Send the records first | It looked free, since a small export seemed to do so. But even there a record waits for the openings, captures and voids of its accounts. Why a capture came too late is read from how its hold had ended by the record's timestamp, so an earlier record would give every later retry a wrong reason |
| Send first only the records that are not about holds | It takes another pass over the file, and a declined capture could still be paid |
| Shut each range to clients until the import is finished, as a restore does | This would fix the whole kind. It needs a stored state, and a way to tell the import's writes from others. It was not built |

## Test

`tests/faults/imports/retry_during_import.py` is expected to fail.
