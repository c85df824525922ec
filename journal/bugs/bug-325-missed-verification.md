# Bug 325: a disk that missed `recover verify` took the next recovery back to the earlier one

Found by: a tester of operators' procedures (a model).

## How it showed

The second plan named a moment just before the second loss, and `verify` that of the first. All history between them was `history_changed`.

## Cause

The new cluster took the greatest list of gaps among the survivors. An open gap ends at the last timestamp, so it beat the same gap once verified. The plan worked its moment out separately.

## Fix

A survivor that knows of the verification wins. The plan prints the start of the new gap, which is what `verify` reads.

## Test

`an_earlier_recovery_counts_as_verified_if_any_survivor_knows_that` and `a_plan_names_the_cut_of_an_earlier_recovery_that_was_never_verified`, in `crates/core/recovery/src/plan/tests/moments.rs`.

## Cost

None.
