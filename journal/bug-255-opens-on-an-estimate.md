# Bug 255: a recovery from disks of 0.1.0 opened with a torn transfer

Found by: a tester of leads (a model).

## How it showed

Under 0.1.0 a transfer waited 1.6 s at paused nodes, and then committed without the two that were to survive. The recovered cluster opened with "0 torn". Its books summed to 500, and a retry paid twice.

## Cause

A log of format 9 has no closed timestamp, and was taken to be complete up to a second before its end. `verify` checked only what was later.

## Fix

The plan says when its moment is an estimate, and marks those ranges. `verify` then checks all history, and puts the cut before the first torn transaction. The mark outlasts a second plan.

Left: a transaction that is lost whole leaves nothing to find, so the plan tells applications to go back further than the estimate. Readers of users' keys are in doubt from the estimate on. Doubting them all would cut such books back to their first reader.

## Test

`a_transfer_that_was_torn_before_an_estimated_moment_sets_the_cut`, in `crates/testing/sim/tests/recoveries/torn.rs`.

## Cost

Such a verification reads as much as a full backup.
