# Bug 145: a `CASE` in an `IN` list was taken for a constant

Found by: random expressions, compared with PostgreSQL.

## How it showed

Random expressions were compared with PostgreSQL 15. `WHERE 'big' IN (CASE WHEN amount > 20 THEN 'big' END, CASE WHEN legs > 2 THEN 'many' END)` kept all 1,208 transfers, and not 417.
`NOT IN` and `= ANY` were wrong in the same way.

## Cause

DataFusion decides whether a list is constant by computing it for no rows. A condition holds in all of no rows, so the `CASE` gave its first result as one value, which was then used for every row.

## Fix

`dialect/per_row.rs` wraps each item that has a `CASE` or a column in a function that always gives an array. A column counts because a condition that is pushed down may have a `CASE` put in its place.

## Test

`crates/io/sql/tests/queries.sql`, under "An item of IN that looks constant".

## Cost

One more call for each such item and batch of rows, which was not timed. Lists of constants are as before.

## Attempts to break it

575 random queries with `IN`, `NOT IN`, `= ANY` and `<> ALL` were run on a real node and on PostgreSQL 15. Their items had `CASE`, `coalesce`, columns and subqueries.
About 75 more were written by hand, with outer joins, `HAVING`, `ROLLUP`, windows and correlated subqueries, and 308 had an undeclared parameter beside a date or a time.
Wherever both gave an answer, it was the same. An `IN` list whose first item is a subquery is refused as bad syntax.
