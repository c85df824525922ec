# Bug 336: three things that the developers' pages say to do cannot be done

Found by: a tester of everyday use (a model), on release 05fafd51.

## How it showed

The join in sql.md that lists an account's holds was refused. names.md said to pass on a page's `timestamp`, which only its accounts have. http.md said that the command line can do all that HTTP can.

## Cause

Only some lines of sql.md were run by a test. The other two sentences were not checked against the product.

## Fix

The pages are mended. The join uses `ON`, and http.md says what the command line lacks.

## Test

`every_query_of_the_guide_is_answered` runs each query of sql.md. The three cases of `tests/faults/commands/documented_examples.py` failed before, and hold.

## Cost

None.
