# Bug 156: psql showed an id with a NUL as another transfer's

Found by: a tester, on real processes.

## How it showed

Two transfers of one payer had the ids `a` and `a\0x`. psql showed both as `a`. References did the same.

## Cause

PostgreSQL's text never has a NUL, so its tools end a value at one. The SQL port sent the value as it was.

## Fix

A result has U+FFFD in place of each NUL (`sql/src/dialect/output.rs`). Comparisons, joins and groups still use the true value.

## Test

`an_id_with_a_nul_does_not_pass_for_another`.

## Cost

Drivers that did pass a NUL on now get U+FFFD too, and cannot tell it from a real one. HTTP, gRPC and the feed give the true value.

## Tried and failed

Failing the query was not built. No SQL literal can name a NUL, so one payer could have made every export of the table fail for good. Nor was refusing such ids, since the retry of an old one would be told that nothing had happened.

## Attempts to break it

On a real node, no NUL came out in a row, as text or binary, through functions and aggregates, or in any format of `COPY`. But one did in an error that quotes a value, as a failed cast does.
A NUL ends a field of an error, so the reference `7\0C40001\0M...` chose the error's code and message.
An error now has U+FFFD there too, and the same test checks that.

With that change, on a real node, three such references gave the cast's own code, 22000.
