# `count(*) OVER ()` was too low under a `LIMIT`

Found by: the audit of 4ba760e.

## How it showed

A page's total was 2 for 200.

## Cause

`TopKAggregation` pushed the limit through the window.

## Fix

That rule is gone. A limit reaches only a sort directly below it.

## Test

`crates/io/sql/tests/queries.sql`, under "A limit above a window", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
