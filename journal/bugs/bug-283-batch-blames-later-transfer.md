# Bug 283: an atomic batch blamed a later transfer than the first at fault

Found by: two testers (models).

## How it showed

A third transfer on a closed day was blamed ahead of a second that lacked money, or that had a later closed day. Refunds of two originals had the same fault.

## Cause

The operations on the period's row and on allowances did not say which transfers their steps belonged to. The period was checked only for the earliest date.

## Fix

`Expect::Steps` gives each such step its transfer's place, and its own day. It is only sent, and never stored.

## Test

`a_batch_with_dates_blames_its_earliest_transfer_at_fault`, in `crates/testing/sim/tests/declines/ranks.rs`, which failed without the fix. So did the two tests after it.

## Cost

A few bytes for each dated transfer and each reversal of an atomic batch, and a new format of messages.
