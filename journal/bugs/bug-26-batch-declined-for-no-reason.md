# An atomic batch was declined with no reason, at several timestamps

Found by: the audit of 4ba760e.

## How it showed

In 42 of 400 seeds, all of a batch's transfers had `batch_declined`. Their timestamps differed, so a restore could keep only some,
and the batch was then an `id_conflict` for good.

## Cause

A claim can be stamped above the refusal, and no record may lie below its intent. Such a record took the later timestamp, and
dropped the reason.

## Fix

The coordinator asks the refusing row again, above all the claims, which keep their intents meanwhile. So the two agree after one
more round, however slow the link. If the row now admits the operation, the attempt aborts, and the batch is tried again. Both
checkers now demand one timestamp and exactly one reason.

## Test

`a_decline_that_a_claim_is_too_late_for_has_one_timestamp_and_a_true_reason` and `a_batch_whose_reason_has_passed_is_tried_again`.

## Cost

Such a decline takes one more round trip. Each prepare has one more byte.

## Attempts to break it

Each of 603 atomic batches, on three real nodes that were killed in turn, raced look-ups of its own ids. Each had one timestamp, and each of the 121
declines had one reason, which was true. Of 300 new seeds, 30 confirmed a refusal and 6 found that its reason had passed. None failed.
