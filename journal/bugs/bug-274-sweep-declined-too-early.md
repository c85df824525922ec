# Bug 274: a sweep was declined at a timestamp at which it fitted

Found by: the simulator (seeds 41024454 and 41027643 with `--cards`, on 05fafd51), and three testers (models).

## How it showed

A sweep raced a credit to its payer, and was declined as `exceeds_original` or `overflow` below that credit.

## Cause

The payer's row measured the amount above the credit. Another row refused that amount at the attempt's earlier timestamp, which was recorded.

## Fix

[One place decides a decline](../deciding-a-decline.md), and dates it at or above the measuring, and before the next expiry.

## Test

`a_sweep_exceeds_its_original_only_once_it_has_that_much_to_move`, in `crates/testing/sim/tests/declines/sweeps.rs`, which failed without the fix. So did the test of `overflow` beside it.

## Cost

The refusing row may be asked a second time.
