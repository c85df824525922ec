# After a `RIGHT` or `FULL JOIN`, a condition moved to the other table

Found by: the audit of 4ba760e.

## How it showed

"Which transfers have no entries" gave no rows, for two.

## Cause

The physical rule `FilterPushdown` finds columns by name, and both tables have an `id`.

## Fix

No physical rule of DataFusion's runs. Our own pushdown knows each column's table.

## Test

`crates/io/sql/tests/queries.sql`, under "Columns of one name on both sides of a join", which
`whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
