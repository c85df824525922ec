# Bug 238: an import stopped at a short hold on a frozen account

Found by: importing the feed of random operations. No release had it.

## How it showed

`stopped at line 484: account 12: account_frozen`, for a forced capture that had in fact gone in. Its hold was to expire within a day.

## Cause

Such a hold is placed for 30 days, and an adjustment after its last line sets its true expiry. A forced capture or a lowering can come during a freeze, which declines that adjustment.

## Fix

A hold that is still in force is placed with its true expiry if a later line freezes or closes any of its accounts (`tallydb/src/import/open_holds.rs`).

## Test

`a_short_hold_that_was_lowered_during_a_freeze_keeps_its_expiry`, in `crates/tallydb/tests/ports/moving_in.rs`, which failed without the fix.

## Cost

If such a hold expires while the import is between its first line and a later one, the import stops at that line.

## Attempts to break it

Random transfers, batches, holds, adjustments, captures, disputes, sweeps, closings and dates went to three nodes: once on disks of 0.1.0, once on new ones, and once from eight clients while a
node was killed four times. Retries, balances and statements by date, held money, tags and the digest were compared with the feed, and the digest again after a restore. Only the imports of those feeds went wrong, by this bug and bug 231.
