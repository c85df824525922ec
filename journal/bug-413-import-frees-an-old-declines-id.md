# Bug 413: an import frees the id of a decline of 0.1.0 under its other debited accounts (open)

Found by: a tester of imports (a model).

## How it showed

Release 0.1.0 declined a transfer with two debits. After the upgrade, another transfer with that id under the second account was an `id_conflict`. After `feed --for-import` and `import`, it committed. The decline's own retry keeps its outcome.

## Cause

The pointer that [the backfill](bug-388-old-decline-frees-its-id.md) gives such a decline is a commit of its own, which the export leaves out. The new cluster's scan has ended before the decline is imported.

## What was weighed

Nothing was built, for lack of time. Only nodes may write a backfilled pointer, so the import would need a new write for admins. The decline could instead claim its pointers as a new one does.
But 0.1.0 may have given that id to a commit under the second account, which must then keep it. A backup moves these books with their pointers.

## Test

`tests/faults/upgrades/old_decline_after_import.py` is expected to fail.
