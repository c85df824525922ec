# Eight rarer wrong answers in SQL

Found by: the audit of 4ba760e.

## How it showed

A `WITH` that was named twice numbered its rows in two ways. A moving sum of doubles lost small values. `ORDER BY` was skipped
after a running `max`, and for a constant under `CUBE`. `x isnull`, `ORDER BY (1)`, `lag(x, NULL)` and a string on two lines were
misread.

## Cause

DataFusion copies a `WITH` to each place, subtracts what leaves a frame, and trusts false claims of order. The parser takes
`isnull` and a second string for aliases.

## Fix

A repeated `WITH` whose rows could differ is run once (`optimizer/shared.rs`). Sorts are never skipped. Parentheses around a key
are taken off. The moving sum, `ISNULL`, the second string, the NULL offset and a position in `ROLLUP` are refused by name.

## Test

`crates/io/sql/tests/queries.sql`, under "A WITH that is named twice", "Windows" and "Syntax that was misread", which
`whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

Such a `WITH` is held in memory, and no filter from outside narrows its scans.

## Attempts to break it

Queries written by hand found more syntax that was misread: bug 110.
