# Bug 427: a statement by business date shows a wrapped balance

Found by: a tester of pairs of the ledger's features (a model). 05fafd51 has it.

## How it showed

A balance of 2^63 − 1 and a credit of 10 gave a negative balance. A balance by date that does not fit in 64 bits should be `invalid`. The closing balance fitted, but one on the way did not.

## Cause

`as_versions` in `crates/io/client/src/dates.rs` worked back from the closing balance with `wrapping_sub`. That is right for an account's own balances, which always fit. Balances by date need not.

## Fix

It works back in 128 bits, and refuses the page if the balance after any write does not fit, also between commits with one timestamp. Statements, their lists and SQL all read through it.

## Test

`tests/faults/ledger/dated_statement_wraps.py`, which failed before, and `a_balance_on_the_way_must_fit_too`.

## Cost

A page reads one entry ahead, so the page before such a balance is refused too.
