# Bug 287: a capture of nothing committed on a frozen account

Found by: a tester of the ledger's rules (a model).

## How it showed

A capture of the rest of a hold that had nothing left was `captured`. No money moved.

## Cause

The check of an account's state was waived wherever nothing was taken.

## Fix

A capture that moves nothing at all checks its payer, and every debited account if it is final.

I first checked every such account in every capture. That broke `a_frozen_account_that_has_nothing_left_in_the_hold_does_not_stop_the_rest`, which is intended.

## Test

`a_capture_of_nothing_passes_a_freeze_only_by_force`, in `crates/testing/sim/tests/declines/endings.rs`, which failed without the fix.

## Cost

None.
