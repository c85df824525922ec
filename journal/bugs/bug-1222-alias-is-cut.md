# Bug 1222: SQL cut an alias that looked like a call

Found by: a tester of clients (a model).

## How it showed

`AS "total(usd)"` and `AS "total(eur)"` both came back as `total`, so a reader by name got the euros alone.

## Cause

DataFusion names a call `count(*)` where PostgreSQL names it `count`. That was put right as results were described, where a user's name looks the same.

## Fix

Results' names are no longer cut. A query of the catalog names its calls in the syntax tree, as a query of the books did already. A name with U+001F, which marks a hidden suffix and so would be cut too, is refused.

## Cost

None.

## Tests

`a_column_keeps_the_name_that_it_is_given`, and `tests/faults/sql/alias_is_cut.py`.
