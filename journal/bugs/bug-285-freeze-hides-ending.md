# Bug 285: a capture of a voided hold said `account_frozen`

Found by: a tester of the ledger's rules (a model).

## How it showed

The reason was true, but it invites another try, which can never succeed.

## Cause

A row judged its value before the reservation.

## Fix

`row::judge_reservation` comes first, for every action that has a reservation.

## Test

`that_a_hold_has_ended_comes_before_a_freeze`, in `crates/testing/sim/tests/declines/endings.rs`, which failed without the fix. An older test of retries needs such a record, and now plants the bug to get it.

## Cost

A capture on a frozen account waits for an undecided ending of its hold.
