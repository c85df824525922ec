# Bug 255: a recovery from disks of 0.1.0 opened with a torn transfer

Found by: a tester of leads (a model).

## How it showed

Under 0.1.0 a transfer waited 1.6 s at paused nodes, and then committed without the two that were to survive. The recovered cluster opened with "0 torn". Its books summed to 500, and a retry paid twice.

## Cause

A log of format 9 has no closed timestamp, and was taken to be complete up to a second before its end. `verify` checked only what was later.

## Fix

The plan says when its moment is an estimate, and marks those ranges. `verify` then checks all history, and puts the cut before the first torn transaction. The mark outlasts a second plan.

A transaction that is lost whole leaves nothing to find, so it must lie after the moment from which applications send again. That moment is now ten seconds before the log's end, which covers all the waits that 0.1.0 allowed a transaction under one timestamp (`MAX_STAMPED_WAIT`).
Only a stalled disk could hold one for longer. Even that one was answered after the moment, so the plan and the runbook tell applications to go by that.
The start of the log's last tenure would be certain, but can be days earlier, and every read since then would lie in the gap.

Readers of users' keys are still in doubt from a second before the log's end, since whatever read a lost write was stamped after that write was logged.

## Test

`a_transfer_that_was_torn_before_an_estimated_moment_sets_the_cut`, in `crates/testing/sim/tests/recoveries/torn.rs`, and
`an_estimate_lies_before_a_commit_that_waited_as_long_as_it_could`, in `crates/core/recovery/src/plan/tests/moments.rs`, which fails with the old margin.

## Cost

Such a verification reads as much as a full backup. Its gap begins nine seconds earlier than it did.
