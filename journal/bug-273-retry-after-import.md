# Bug 273: after an import, a retry took effect anew

Found by: a tester who followed up leads (a model). 05fafd51 had it.

## How it showed

The retry of an unfreeze that had done nothing opened an account that was frozen since. A declined transfer's retry moved money. Those of captures, adjustments, sweeps and batches were `id_conflict`.

## Cause

The feed has only what changed, and not what was asked for.

## Fix

`feed --for-import` adds lines, and alters none, since the digest hashes them (`tallydb/src/feed/for_import.rs`). A commit is sent again as it was first sent. A sweep keeps the amount that was asked for, but is capped at what it moved:
holds expire at other points of an import, so more may be available.

A decline is carried as its stored records, and written by a transaction whose one operation expects `Never` (`ledger/src/imported.rs`). Its row always refuses, so nothing can move, and the coordinator records the given refusal.
Only an admin may send either write.

Two other ways were weighed and not built. A new kind of memo would have had to be known to every reader of records: receipts, look-ups, SQL and the archive. Writing each record by itself would have given a batch's records
and a transfer's pointers different timestamps, which a recovery's cross-check takes for a torn transaction.

## Test

`every_retry_gets_its_first_outcome_after_an_import_and_changes_nothing`, `an_imported_decline_can_carry_no_other_operation_and_no_unreadable_record` and `only_an_admin_may_make_the_writes_of_an_import`.

## Cost

An export scans all records once more, looks up each capture, and has the declines of several records in memory. Batches and sweeps that share an account are imported one at a time. None of that was measured. Messages gain a variant.
An adjustment's short life is in force for a moment during the import, so one under a minute is not replayed while its hold has later lines.
