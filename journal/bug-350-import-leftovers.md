# Bug 350: `import` said that all was in, and the books differed from a line

Found by: a tester of the fixes to the operator's tools (a model). 05fafd51 had at least the first of its three forms.

## How it showed

A capture with no legs paid all that was left of its hold. An opening that was mended to have no credit limit left the old limit in force. A hold's expiry that was mended, and then mended back, kept the second value.

## Cause

No legs meant the whole rest, and no limit matched any limit. The import takes its own earlier adjustment for somebody else's later one.

## Fix

Such a capture is refused unless nothing is left, and such an opening no longer matches.

**Still open:** the expiry. The import cannot tell that file from an older export that is run again.

## Test

`a_capture_with_no_legs_moves_nothing` and `an_opening_with_no_limit_is_not_done_by_one_that_has_a_limit`. `tests/faults/imports/import_leftovers.py` failed in all three forms without the fix, and its `expiry` is expected to fail.

## Cost

None was measured.
