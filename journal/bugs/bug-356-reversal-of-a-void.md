# Bug 356: an ordered batch stopped for good at the reversal of a voided or declined hold

Found by: a tester of the fixes to answers (a model). No release had it.

## How it showed

The items after such a reversal were `unavailable`, on every try.

## Cause

Since the fix of [bug 266](bug-266-late-ordered-copy.md), a batch stops at an original that may yet come. Every original that was not found counted as one, though such a hold can never be captured.

## Fix

A hold that has ended stops nothing (`crates/io/client/src/payments.rs`).

## Test

`an_ordered_batch_stops_at_a_name_or_an_original_that_may_yet_come` has such a reversal. `tests/faults/ledger/reversal_of_a_void_stops_a_batch.py` failed without the fix.

## Cost

None was measured.

## Two more such ids

A later tester (a model) found a hold in force whose one capture with no id was declined, and a closing with `sweep_to` that found its account closed. An id that is in use now stops a batch only if it is a hold's that can still get that capture.
`an_ordered_batch_goes_on_after_the_reversal_of_an_id_that_no_transfer_can_get` failed without this. The case is `tests/faults/ledger/reversal_of_a_spent_id_stops_a_batch.py`.
