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

## Attempts to break it

On a real node, a null amount was refused alone, with an id, with legs and after another amount. So were `""`, `"NaN"`, `0`, `[]`, `false`, and a body of `null`.
An empty body still takes the rest, as `{}` does.
