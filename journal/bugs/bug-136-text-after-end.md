# Bug 136: the text after `end` was dropped, and other wrong answers in rare SQL

Found by: a comparison with PostgreSQL.

## How it showed

Earlier rounds wrote queries by hand. This one listed what is accepted, and compared each item with PostgreSQL 15: every keyword of either parser in 36 places,
operators in random chains without parentheses, the overloads at their types' edges, mutations of the tested queries, and pairs of expressions that look alike.

| Query | Here | PostgreSQL |
|---|---|---|
| `SELECT count(*) end FROM accounts` | 1 | 30 |
| `abs('-3') / 2` | 1 | 1.5 |
| `jsonb_extract_path_text('{"a": 1e2}', 'a')` | `1e2` | `100` |
| `extract(epoch FROM date '2027-01-01')` | `1798761600.000000` | `1798761600` |
| `1e23::float8` | `1e+23` | `9.999999999999999e+22` |
| The `sum` of 0.1 as a double, thirty times | 3 | 3.0000000000000013 |
| `SELECT quote_ident('a'), 1e0 / 3` | 0.3333 | 0.33333333333333333333 |
| `x BETWEEN 2 AND 20`, grouped by `x, ROLLUP (x >= 2)` | true in the total | NULL |
| `ORDER BY` a name that differs from an output column's only after 63 bytes | The input column | The output column |
| `SELECT 0b101` | 0 | An error, and 5 from version 16 |

## Cause

The parser ends a list of statements at `END`, without an error, and we did not check that it had read everything. An untyped argument took the first overload that fitted.
Rust prints the shortest digits of a double by other rules at ties, and DataFusion adds doubles in several columns at once. The catalog's check knew a fraction only by its point.

## Fix

A statement must be read to its last token. The functions, the sum and the digits are now PostgreSQL's. The rest are refused, as is a `count` of no values or of several.
Only a cast to one of the catalog's own types makes a query one of the catalog.

## Test

`crates/io/sql/tests/queries.sql`, from "Text that the parser dropped" on, and the end of `crates/tallydb/tests/ports/sql/sessions.py`.

## Cost

`end` as a column's name needs `AS`. A sum of doubles with `ORDER BY` is refused. Doubles are summed and printed more slowly, which was not timed.

## Tried and failed

Refusing a sum of distinct doubles too. That put `typed_generator.py` over its limit on refusals, so the sum was written instead.

## Attempts to break it

`END`, `END WORK` and `END TRANSACTION` still end a block, also in one message with its queries. Of a hundred queries of the kind that auditors write, none had a wrong answer.
`right(text, -2147483648)` differed, since PostgreSQL overflows there, and is now an error. `current_user` was always `postgres`, and is now the name given at login.
Random expressions then found [bug 145](bug-145-case-in-a-list.md).
