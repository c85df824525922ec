# Bug 264: a stored decline's reason changed later

Found by: the tester who checked clients' records against the promises (a model).

## How it showed

A void had been declined as `hold_expired` by [bug 241](bug-241-expired-though-extended.md). Once its hold was captured, a retry got `hold_captured`, with the old timestamp.

## Cause

A record says only that the reservation was gone. The reason is worked out at each reading, from the hold's endings, and that also counted those that came after the decline.

## Fix

`HoldEnding::explain` takes the decline's timestamp, and counts only what had committed by then. The payer is first read at that timestamp, so that set never grows.
Adjustments and look-ups of named captures go through the same function.

## Test

`a_void_that_was_falsely_declined_keeps_its_answer_and_an_adjustment_frees_its_hold`, in `crates/testing/sim/tests/declines/endings.rs`. It plants bug 241 to make such a record, and failed without the fix.

## Cost

None. Naming the reason takes one read fewer.
