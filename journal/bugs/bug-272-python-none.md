# Bug 272: Python sent an amount of `None` as zero

Found by: a tester of the client libraries (a model).

## How it showed

With `Leg(1, None), Leg(2, None)`, a transfer committed with no money, and an adjustment emptied a hold. `open_named_account(None, id=51)` opened an account with no name, and `accounts(None)` listed them all.

## Cause

Protobuf takes `None` for a field that was left out. Only accounts and flags were checked.

## Fix

Every required integer and text goes through `to_integer` or `to_text`, a currency too. Tags must be a sequence or a set. TypeScript's `captureHold` took `legs: null` for all of the hold, and now refuses it, as HTTP and Python do.

## Test

`test_none_is_no_amount_and_no_text`, in `clients/python/tests/test_client.py`.

## Cost

Two more checks for each leg. That was not measured.
