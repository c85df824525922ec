# Comparisons with a constant on the left were merged wrongly

Found by: the audit of 4ba760e.

## How it showed

`amount BETWEEN 200 AND 300 AND 200 < amount` included 200.

## Cause

`PushDownFilter` merges comparisons, and expects the column on the left.

## Fix

No rule merges or simplifies conditions.

## Test

`crates/io/sql/tests/queries.sql`, under "A constant on the left", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
