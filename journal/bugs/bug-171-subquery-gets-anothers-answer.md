# Bug 171: one SQL subquery got another's answer

Found by: a tester, on real processes.

## How it showed

A query summed the last five entries of two accounts, each in `coalesce((SELECT sum(amount) FROM (... LIMIT 5) t), 0)`. Both columns had the first account's sum, with no error.
Two subqueries that counted `generate_series(1, 5)` and `generate_series(1, 10)` both gave 5.

## Cause

DataFusion runs equal scalar subqueries once, and compares a scan by its name and columns, not by its source. Two kinds of scan had names that did not identify their rows.
Every series was called `generate_series()`. And the fix of [bug 49](bug-49-rarer-wrong-answers.md) replaces a repeated derived table with a scan of its saved rows, which it named after the alias.
`coalesce` repeats its argument, so two tables called `t` were enough.

## Fix

Each saved table has a name of its own (`optimizer/shared.rs`), and a series has its bounds in its alias (`dialect/rewrite.rs`). The project makes no other scan.

## Test

`crates/io/sql/tests/queries.sql`, under "Subqueries that differ only in the rows of a scan", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

None.

## Attempts to break it

The first case now agrees with PostgreSQL.
Of 1,890 queries that pair 21 derived tables and series in nine forms, 70 were wrong before and none is now; 180 get no comparable answer, both before and after. In a query of the catalog, two series with one alias still get one answer. That is now fixed too (`dialect/catalog.rs`).
That part prints the bounds and parses them again, so a bound that is written as `- -1` is now refused in a query of the catalog.
