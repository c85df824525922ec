# Bug 266: a late copy of an ordered batch committed an item after those that follow it

Found by: a tester who followed other testers' leads (a model).

## How it showed

A batch waited at a paused node, and its retry was answered `invalid`, `committed`. The first item's name was then opened, the node resumed, and that item moved 700 after the second. A reversal whose original came later did the same.

## Cause

A batch went on after any `invalid`. But an unknown name and an unknown original are not recorded, and can pass.

## Fix

Those two are marked where they are found (`Invalid::is_premature`), and `stops_an_ordered_batch` stops at them. The rest are `unavailable`, with a `field` that names the item, so that a library does not retry in vain. An original that was declined can never commit, and stops nothing.

Recording such an item as a decline would also keep the order. But the documents promise that its id stays free, and a transfer from an unknown name has no payer to record it under.

## Test

`an_ordered_batch_stops_at_a_name_or_an_original_that_may_yet_come`, in `crates/tallydb/tests/ports/payments.rs`. The simulator's workload had excused reversals from the check of rising timestamps, for this very reason. It no longer does.

## Cost

One misspelt name now holds up the rest of its batch.

## Attempts to break it

A tester (a model) found [bug 356](bug-356-reversal-of-a-void.md).
