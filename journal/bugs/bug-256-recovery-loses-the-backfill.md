# Bug 256: a recovery lost what the upgrade's scan wrote

Found by: a tester of leads (a model).

## How it showed

Two nodes failed during the scan, and the other three disks of one range were lost later. The cluster opened. A balance by business date had gone from 900 to 0, and an old id debited an account again.

## Cause

The cross-check passes over backfilled pointers and corrections, which belong to no transaction. The row of progress is in another range, and still said `Done`.

## Fix

Progress that was stored within a gap is not believed, and the scan begins again (`client/src/backfill/progress.rs`). Requests wait for it as they do after the upgrade.

Resetting the row in `recover` was the first idea. A rule for readers also covers a restored backup of a shut cluster, and mends clusters that were recovered before the fix.

The reverse was found by reading: a range that goes back to a disk of 0.1.0 can lose a transfer whole, while another keeps its correction, so that balances by date count it. `verify` now looks for the transfer of each correction there, and the cluster stays shut without it.
Pointers are not checked like that. One lies beside the row that its transfer debited, which shows the transfer as torn, unless a split has parted the two.

## Test

`a_backfill_that_ended_in_the_gap_is_done_again`, in `crates/tallydb/tests/fixtures/recovery.rs`. Also `lost_backfill.py dates` and `lost_backfill.py ids`, among the fault cases.
`a_correction_of_a_date_does_not_outlive_its_transfer`, in `crates/testing/sim/tests/recoveries/torn.rs`, fails without the second fix.

## Cost

One more scan of history, if the last one ended after the recovery's cut.
