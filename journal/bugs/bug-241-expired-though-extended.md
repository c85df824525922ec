# Bug 241: an ending that raced an extension was declined for good as `hold_expired`

Found by: the simulator (seeds 41013235, 41042089 and 41053277 with `--cards`, and 52008852 with `--cards --stores`, on 05fafd51). Two testers (models) then showed it on real nodes.

## How it showed

A hold was extended just before its expiry, and its void or capture arrived just after, while the extension was undecided. The extension committed, and the ending was declined as `hold_expired`
at a timestamp at which a look-up said `held`. A hold has one void, so it could never be voided.

## Cause

The ending quotes the hold's terms, and checks that their row is unchanged. That check waited behind the extension's intent. A write that has waited is judged in `rows/settle.rs`, which called `row::judge`,
and that function left the test for a stale read to its callers. This one did not make it, so the row refused by the old expiry, where it should have reported a conflict.

One report blamed the payer's row instead, which refuses by the quoted expiry without waiting for a revision. That is sound: its refusal is recorded only once the row of the terms has voted.
That vote is either an intent, which keeps any adjustment above the decline, or a refusal after the expiry, after which no adjustment can commit.

## Fix

`row::judge` takes the row's head, and tests for a stale read itself, before anything else. No caller can leave that out.

A void that was declined in this way keeps its answer ([bug 264](bug-264-a-reason-that-changed.md)). An adjustment to legs of zero frees its hold's money, on a frozen account too.

## Test

`an_ending_that_waits_for_an_extension_is_judged_by_the_new_expiry`, in `crates/testing/sim/tests/declines/endings.rs`, which failed without the fix.

## Cost

None. The ending is worked out again, as after any other conflict.
