# Bug 328: an import declined a cluster's own feed

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

A refund was `exceeds_original`, though the dispute before it had been voided. A hold with 12 KiB of metadata stopped at its 171st capture.

## Cause

A void counted as using only its hold's debited accounts, so the refund went first. And a capture repeated its hold's metadata as its own, which then counted twice.

## Fix

Every line about a hold knows all of the hold's accounts, also if an earlier file placed it. If the hold reverses, the line has them all to itself (`tallydb/src/import/rounds.rs`). A capture leaves out metadata that is its hold's.

## Test

`a_refund_is_imported_after_the_void_of_a_dispute` and `a_hold_with_long_metadata_is_imported_with_all_its_captures`.

## Cost

Lines about disputes go side by side a little less often.
