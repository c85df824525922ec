# Bug 282: a lack of money hid a taken reference

Found by: the tester who checked clients' records against the promises (a model).

## How it showed

A payment with two debits, whose id met another request under the second, was `insufficient_funds` though its reference had long been taken.

## Cause

The reference came first only because it was usually asked first. A retry after contention begins with another row, and so does every sweep.

## Fix

[One place decides a decline](../deciding-a-decline.md), and waits for the rows whose reasons outrank the refusal.

## Test

`a_taken_reference_is_the_reason_whichever_row_is_asked_first`, in `crates/testing/sim/tests/declines/ranks.rs`, which failed without the fix.

## Cost

The decline of a transfer with a reference or an original waits for those rows' durable votes, which can be one more round trip.
