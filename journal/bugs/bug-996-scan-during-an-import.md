# Bug 996: during an import, some scans were refused and others were not

Found by: a tester who worked as an accountant would (a model).

## How it showed

The manual said that audits and SQL's scans show what has arrived. `SELECT * FROM entries` and a trial balance by date were refused, while the same without dates worked.

## Cause

The gate went by the kind of request. Those two also read one row.

## Fix

The promise was the mistake, as [bug 1015](bug-1015-sql-looks-up-half-an-import.md) shows. All of them are now refused, and say why. The cost is that bug's.

## Test

`tests/faults/imports/scan_during_an_import.py`, which now expects the refusals.
