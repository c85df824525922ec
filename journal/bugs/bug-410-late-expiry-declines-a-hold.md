# Bug 410: an imported hold's late expiry had a later export's hold declined

Found by: a tester of imports (a model).

## How it showed

The new cluster stalled for four seconds during an import, so a hold expired that much late. In the old books it ran out, and its money was held again and captured. An export with `--after` came within those seconds.
Its hold was declined with `insufficient_funds`, for good, so the capture never came over.

## Cause

A life counts from its commit, and may end up to ten seconds late. A whole export ends such a hold at its line, but one with `--after` has no such line.

## Fix

If lines use an account that the file does not open, the import waits until the latest of their old timestamps is ten seconds old. An exact expiry would need a reservation with an absolute end, which is a new stored action.

A line with no `timestamp` counts as one of just now, if one of its accounts has money held. The wait does not help if a stall of over ten seconds has met the very adjustment by which an import corrects an expiry.

## Test

`tests/faults/imports/late_expiry_declines.py`, and `a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late`. Both failed without the fix.
`a_line_with_no_timestamp_gets_the_money_of_such_a_hold_too` has a file that was written by hand.

## Cost

A prompt import of such a file takes up to ten seconds longer.

## Since then

[A later export is refused](../sealed-export.md), so this wait and its tests were deleted. That was wrong, since files of the user's own may still be many, and a tester showed the bug again with two of those.
The wait is back for such a file, if it uses an account that it does not open and that has money held. `a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late` is now the test with the hand-written file.
