# Bug 115: `string_agg(DISTINCT x ORDER BY x)` came out backwards

Found by: a generator of random queries, `grammar_generator.py`.

## How it showed

It gave `h9,h8,...` for `h0,h1,...` if its subquery was sorted the other way, or if another `string_agg` was. One query in the first 20,000 of
`grammar_generator.py` showed it. That generator was written from the documents alone, without sight of the fixes or of the other generators.

## Cause

DataFusion turns an aggregate round to suit its input's order. It does that as it builds the operator, before [that order is hidden](bug-39-constant-after-outer-join.md).
With `DISTINCT`, the result is not turned back.

## Fix

`string_agg` asks for no order of its input, and cannot be turned round. It sorts its own values, as it always did too (`optimizer/string_agg.rs`).

## Test

`crates/io/sql/tests/queries.sql`, under "string_agg whose input, or whose neighbour, has the opposite order".

## Tried and failed

The generator also met faults of PostgreSQL 15 in grouping sets, [as the first did](bug-38-false-unique-key.md), and marks its queries so that PostgreSQL avoids them. One it does not avoid:
PostgreSQL folds the key in `ROLLUP (coalesce('a', x))` to a constant, and then leaves it in the total, where it should be NULL. That is about one query in 50,000.

## Cost

None is known. Aggregates with different orders were refused, and are now answered.

## Attempts to break it

`string_agg` agreed with PostgreSQL with `FILTER`, under `ROLLUP`, beside another of a different order, as a window in both directions, and over 30,000 rows.
