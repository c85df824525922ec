# Bug 286: an atomic batch of one transfer took `force`

Found by: a tester of the ledger's rules (a model).

## How it showed

A forced debit committed, where a batch of two is `invalid`. So did a sweep.

## Cause

The gateway sends a lone transfer by itself, past the batch's checks.

## Fix

It makes that check too. If the id already has an outcome, the request is treated as a retry, since an earlier release may have committed it.

## Test

`an_atomic_batch_of_one_takes_neither_force_nor_a_sweep`, in `crates/tallydb/tests/ports/payments.rs`, which failed without the fix.

## Cost

A look-up before the refusal.
