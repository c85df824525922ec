# Bug 439: an import stopped for good at a pointer whose decline had not been sent

Found by: a tester of upgrades (a model). It came with the fix of [bug 413](bug-413-import-frees-an-old-declines-id.md), so no release has it.

## How it showed

Release 0.1.0 declined an atomic batch whose second transfer had another payer, and two debits. After the upgrade, the import of the cluster's own export stopped at that transfer's pointer, on every try.

## Cause

The import ordered a decline only by the account of its first record. A pointer waits for the declines of its own payer, so it could go a round before the batch's.

## Fix

A decline is ordered by the account of each of its records.

## Test

`tests/faults/upgrades/import_pointer_before_its_decline.py`, which failed before.

## Cost

A decline of several accounts may wait a round longer.
