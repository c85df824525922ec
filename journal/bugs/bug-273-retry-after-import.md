# Bug 273: after an import, a retry took effect anew

Found by: a tester who followed up leads (a model). 05fafd51 had it.

## How it showed

The retry of an unfreeze that had done nothing opened an account that was frozen since. A declined transfer's retry moved money. Those of captures, adjustments, sweeps and batches were `id_conflict`.

## Cause

The feed has only what changed, and not what was asked for.

## Fix

`feed --for-import`, which is now `export`, adds lines, and alters none, since the digest hashes them (`tallydb/src/export/lines.rs`). A commit is sent again as it was first sent. A sweep keeps the amount that was asked for, but is capped at what it moved:
holds expire at other points of an import, so more may be available.

A decline is carried as its stored records, and written by a transaction whose one operation expects `Never` (`ledger/src/imported.rs`). Its row always refuses, so nothing can move, and the coordinator records the given refusal.
Only an admin may send either write.

Two other ways were weighed and not built. A new kind of memo would have had to be known to every reader of records: receipts, look-ups, SQL and the archive. Writing each record by itself would have given a batch's records
and a transfer's pointers different timestamps, which a recovery's cross-check takes for a torn transaction.

## Test

`every_retry_gets_its_first_outcome_after_an_import_and_changes_nothing`, `an_imported_decline_can_carry_no_other_operation_and_no_unreadable_record` and `only_an_admin_may_make_the_writes_of_an_import`.

## Cost

An export scans all records once more, looks up each capture, and has the declines of several records in memory. Batches and sweeps that share an account are imported one at a time. None of that was measured. Messages gain a variant.

## An adjustment with a life of under a minute

Replaying it could end the hold before its later lines were in, so it was sent without its life, and its retry was an `id_conflict`. Now its record is written as a decline's is, with an outcome that no real adjustment can have
(`Adjustment::SUPERSEDED`), and that a retry reads as success. Any legs are set by an adjustment of the import's own. No stored type changes, and a further export carries the record.
Replaying it and extending the hold at once would lose the hold if the import paused in between.

`an_adjustment_with_a_short_life_keeps_its_outcome_and_does_not_end_its_hold` failed without this.

Its retry still gave a false `expires_at`, and an adjustment of over a minute was replayed, so an interruption could lose its hold. The fix of [bug 376](bug-376-import-retry-false-expiry.md) has replaced all this: every imported adjustment
commits, and gives another life than it asks for. The same test now checks the expiry.

## A plain feed

No fix is possible for a file without the flag. A request that did nothing leaves no line, so the file is the same whether or not it was ever sent, and the new cluster must run it if it was not.
At first `import` only printed a notice, since refusing such files would have broken the documented way to move books out of 05fafd51 and 0.1.0. That was no fix.

Now a file with a `timestamp` is refused unless it is [one sealed export](../sealed-export.md). Books of older releases are upgraded or restored, and then exported.
`a_file_of_other_books_is_refused_unless_it_is_one_whole_export` tries a plain feed, and an export that is cut or spliced at each line. `tests/faults/imports/retry_after_import.py` requires the refusal, and then the first outcomes.
