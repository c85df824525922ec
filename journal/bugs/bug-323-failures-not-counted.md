# Bug 323: failed items of batches, and requests whose clients hung up, never counted towards `RequestsFailing`

Found by: a tester of the manuals' promises (a model), on 05fafd51.

## How it showed

With no majority, 40 of 40 transfers failed, and `tallydb_request_problems_total` rose by 0. They were in batches, or their clients waited for 3 s.

## Cause

Only a batch's own result was counted, and only after an `await` that a dropped request never passes. A stream counted an answer only as it sent it.

## Fix

Each item of a batch counts as a request, in both terms of the alert's ratio. Counting a batch as one failure would have paged for one item in 65,536.
Items that wait behind an invalid one count as `invalid`, so that a client's mistake pages nobody.
A call that is dropped counts as `outcome_unknown`, which it is to its client. What a closed stream had under way counts as it ends.

## Test

`failures_count_in_the_metrics_though_they_are_in_a_batch_or_their_client_has_gone`, in `crates/tallydb/tests/ports/outages.rs`, which failed without the fix.

## Cost

`tallydb_request_seconds` now counts items for `create_transfers` and `open_accounts`, and not batches. Clients that cancel over 1% of their calls now fire the alert.
