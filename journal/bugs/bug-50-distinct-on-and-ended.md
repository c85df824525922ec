# `DISTINCT ON` could panic, and an expired hold had no `ended`

Found by: the audit of 4ba760e.

## How it showed

`SELECT DISTINCT ON (a) payer a, payer b ...` gave an error or dropped the session. An expired hold had `ended` NULL, and an
`ended_at` over HTTP.

## Cause

DataFusion makes each column an aggregate, and merges those that are equal. The view took `ended` only from a capture or a void.

## Fix

`DISTINCT ON` numbers the rows of each key and keeps the first. An expired hold ended when it expired.

## Test

`crates/io/sql/tests/queries.sql`, under "DISTINCT ON", which `whole_queries_agree_with_postgres_or_are_errors` runs.
`a_hold_is_listed_as_it_stood_and_its_capture_is_a_transfer` checks `ended`.

## Cost

`DISTINCT ON` sorts its input.

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
