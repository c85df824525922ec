# Of two equal holds with one timestamp, one was captured twice

Found by: the audit of 4ba760e.

## How it showed

In a unit test, two holds had one timestamp, amount and duration, as they can after a restart on a slow clock. The first took two
final captures, or one after its void, and the second was then `hold_expired`.

## Cause

A reservation was named only by its timestamps and its amount, and a capture took the first that was equal.

## Fix

A reservation has an `owner`, which is a 64-bit hash of its hold's payer and id. The attempt's incarnation would not do, since a
participant that restarts can give two attempts of one coordinator the same timestamp.

## Test

`crates/testing/sim/tests/tied_holds.rs`.

## Cost

Each hold in force adds 8 more bytes to each version of its accounts.

## Attempts to break it

Two partial captures and a void of each of two tied holds were run in all 720 orders. Each step ended as it does for holds that are a nanosecond apart:
`tied_holds_end_as_untied_ones_do_in_any_order`.
