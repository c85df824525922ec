# Bug 1323: columns of catalog queries lost PostgreSQL's names

Found by: a tester of connectors (a model). It was never released.

## How it showed

`SELECT current_schema` was named `current_schema()`, and `count(*)::int` from a table of the catalog was named `count(*)`.

## Cause

[The fix of bug 1222](bug-1222-alias-is-cut.md) stopped cutting names as they were sent, and named a catalog query's columns only if they were bare calls.

## Fix

Every column of such a query that is not a table's gets the name that PostgreSQL would give it.

## Tests

`a_column_keeps_the_name_that_it_is_given`, and `tests/faults/sql/catalog_names.py`.
