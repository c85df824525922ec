# Bug 413: an import freed the id of a decline of 0.1.0 under its other debited accounts

Found by: a tester of imports (a model).

## How it showed

Release 0.1.0 declined a transfer with two debits. After the upgrade, another transfer with that id under the second account was an `id_conflict`. After `feed --for-import` and `import`, it committed. The decline's own retry kept its outcome.

## Cause

The pointer that [the backfill](bug-388-old-decline-frees-its-id.md) gives such a decline is a commit of its own, which the export left out. The new cluster's scan had ended before the decline was imported.

## Fix

An export waits for the backfill to end, and has each such pointer as a `record` line (`tallydb/src/feed/old_pointers.rs`). If the decline is older than `--after`, it comes along.
An admin may write a backfilled pointer, and the server first checks that it leads to a decline which names that account among its debits.

| Weighed, and not built | Why not |
|---|---|
| The imported decline claims its pointers, as a new one does | An earlier release may have given that id to a commit under the second account, which must keep it |
| The import works the pointers out, after the file's commits | With `--through`, that commit can be in the next file, which would then be refused |

## Test

`an_old_decline_keeps_its_id_under_its_second_debited_account_through_an_import`, in `crates/tallydb/tests/fixtures/backfill.rs`.
`tests/faults/upgrades/old_decline_after_import.py` is broken without the fix, and holds with it.

## Cost

An export looks up each backfilled pointer, and keeps those of declines in memory. Just after an upgrade it waits for the scan. Neither was measured.
