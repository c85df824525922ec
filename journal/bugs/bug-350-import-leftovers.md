# Bug 350: `import` said that all was in, and the books differed from a line

Found by: a tester of the fixes to the operator's tools (a model). 05fafd51 had at least the first of its three forms.

## How it showed

A capture with no legs paid all that was left of its hold. An opening that was mended to have no credit limit left the old limit in force. A hold's expiry that was mended, and then mended back, kept the second value.

## Cause

No legs meant the whole rest, and no limit matched any limit. The import takes its own earlier adjustment for somebody else's later one.

## Fix

Such a capture is refused unless nothing is left, and such an opening no longer matches.

The expiry was first left open, since the import could not tell that file from an older export that is run again. It now reads which adjustments have followed the line.
If all are imports' settings of the expiry, it sets the expiry again, under a new id. If the hold has ended meanwhile, it says so.

## Test

`a_capture_with_no_legs_moves_nothing` and `an_opening_with_no_limit_is_not_done_by_one_that_has_a_limit`. `tests/faults/imports/import_leftovers.py` failed in all three forms without the fix. So did `an_expiry_can_be_mended_back_unless_the_hold_has_ended`.

## Cost

None was measured.
