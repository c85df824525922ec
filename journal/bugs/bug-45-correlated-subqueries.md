# Correlated `EXISTS` and `IN` were wrong

Found by: the audit of 4ba760e.

## How it showed

`EXISTS (... HAVING count(*) = 0)` found no accounts, for two. So it went with `OFFSET` and with windows. `5 NOT IN (SELECT ...)`
forgot NULLs.

## Cause

Decorrelation lifts the subquery's condition into a join, past steps that depend on which rows there are. `NOT IN` minds NULLs
only as a hash join, and only for columns that are declared nullable.

## Fix

`optimizer/subqueries.rs` has an allow-list of the steps that a condition may be lifted past, and refuses the rest by name. The
list of a `NOT IN` is always nullable, and one that does not become a hash join is refused. Constants are folded first, which also
mends `coalesce(max(time), now())` over no rows.

## Test

`crates/io/sql/tests/queries.sql`, under "Subqueries", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

Those shapes are errors, though DataFusion answered some cases of them rightly.

## Attempts to break it

Some forty subqueries written by hand, and those of the second generator (see bug 38), agreed with PostgreSQL or were refused.
