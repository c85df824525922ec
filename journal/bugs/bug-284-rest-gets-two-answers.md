# Bug 284: a capture of the rest was an `id_conflict`, and its retry `hold_expired`

Found by: the tester who checked clients' records against the promises (a model).

## How it showed

Two captures with no id raced on a hold that had been captured in part. One was of the rest, and the other named the hold's whole amount. The first got 409, and its unchanged retry 422.

## Cause

A capture of the rest names the whole hold at first, and the true rest after a conflict. Whether it repeats a stored capture was judged by the amounts that it had at the moment.
So it could also be told `captured`, with the receipt of a rival that named the true rest, and then `id_conflict`.

## Fix

The comparison uses only the request as it was sent, the stored record, and the hold's history up to that record. The answer is the one that a call with no conflict always got, so no retry's answer changes.

## Test

`a_capture_of_the_rest_gets_one_answer_whether_or_not_it_was_worked_out_again`, in `crates/testing/sim/tests/declines/endings.rs`, which failed without the fix.

## Cost

None.
