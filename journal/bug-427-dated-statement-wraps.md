# Bug 427: a statement by business date shows a wrapped balance (open)

Found by: a tester of pairs of the ledger's features (a model). 05fafd51 has it.

## How it showed

A balance of 2^63 − 1 and a credit of 10 gave a negative balance. A balance by date that does not fit in 64 bits should be `invalid`. The closing balance fitted, but one on the way did not.

## Cause

By reading, `as_versions` in `crates/io/client/src/dates.rs` works back from the closing balance with `wrapping_sub`. It was found late, and no fix has been built.

## Test

`tests/faults/ledger/dated_statement_wraps.py` is expected to fail. It holds with `--control`.
