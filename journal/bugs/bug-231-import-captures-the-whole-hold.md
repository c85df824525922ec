# Bug 231: an import could capture a whole hold in place of a part

Found by: reading, and then by importing the feed of random operations. No release had it.

## How it showed

A hold debited two accounts, and a capture took from the second alone. After an import the balances were wrong, or a later line was declined for lack of funds.

## Cause

The import supposed that only a capture of all that is left can leave its hold's payer out, and so sent such a line as that. Any capture with `legs` can.

## Fix

Only a line with no legs at all is sent as a capture of the rest (`tallydb/src/import/line.rs`).

## Test

`a_capture_that_takes_nothing_from_its_payer_is_imported_as_it_was`, in `crates/tallydb/tests/ports/moving_in.rs`, which failed without the fix.

## Cost

None is known.
