# A condition on a label left a false total

Found by: the audit of 4ba760e.

## How it showed

A union of labelled counts, filtered by the label, also gave `accounts 0`.

## Cause

`PushDownFilter` moved a condition that named no column below an aggregate that always gives a row.

## Fix

Our own pushdown (`optimizer/filters.rs`) passes an aggregate only with a condition on its keys, and never moves one that names no
column.

## Test

`crates/io/sql/tests/queries.sql`, under "A condition above a total", which `whole_queries_agree_with_postgres_or_are_errors`
runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
