# Bug 154: a capture of `null` took the whole hold

Found by: a tester, on real processes.

## How it showed

A capture over HTTP with `{"amount": null}` captured all that was held. JavaScript sends that for `NaN`, and Python for `None`.

## Cause

A null was read as no amount at all.

## Fix

It is `invalid`, as `"legs": null` is. Only a capture that leaves out both takes the rest.

## Test

The test of a hold's life in `crates/tallydb/tests/ports/holds.rs` sends one.

## Cost

A caller that sent null on purpose must leave the field out.
