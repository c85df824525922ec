# Of two equal holds with one timestamp, one was captured twice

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

The fix was read, and no hole was found. No attack was run on it.
