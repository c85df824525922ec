# Bug 369: `import` took metadata that differed in a long number's last digit for the same

Found by: a tester of the fixes to the operator's tools (a model).

## How it showed

A second file had the same id, and a 24-digit number that ended otherwise. The command said that all was in.

## Cause

The two texts were compared as parsed values, whose numbers are doubles.

## Fix

Numbers are compared as they are written. Spacing, escapes and the order of names still do not count.

The same report had a freeze that counted as in because an earlier file had used its id. That is no bug: the record is of that very change, and the file is the same as one that is run again. Another kind of change under that id is refused.

## Test

`metadata_is_the_same_however_it_is_spaced_but_not_if_a_last_digit_differs`, which failed without the fix. `a_change_to_an_account_is_not_done_by_another_kind_under_its_id` passed before too.

## Cost

`1.0` and `1.00` now differ.
