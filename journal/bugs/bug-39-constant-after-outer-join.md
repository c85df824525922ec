# After a `LEFT JOIN` with a constant, `ORDER BY` was ignored and groups repeated

Found by: the audit of 4ba760e.

## How it showed

`LEFT JOIN transfers t ON ... AND t.status = 'declined' ORDER BY t.status LIMIT 3` gave rows of NULLs. A `GROUP BY` gave 14,083
groups for 6,002.

## Cause

DataFusion's operators passed on "this column is constant" through a join that adds NULLs.

## Fix

Every operator's input is wrapped in a step that claims nothing about its rows (`optimizer/physical.rs`).

## Test

`crates/io/sql/tests/queries.sql`, under "A constant that an outer join or CUBE makes NULL", which
`whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
