# Bug 137: parameters had other types and values than in PostgreSQL

Found by: a comparison with PostgreSQL.

## How it showed

Parameters of some thirty types, as text and in binary, were put in about a hundred places and compared with PostgreSQL 15. Then one undeclared parameter was put in two places at a time.

| Parameter | What happened |
|---|---|
| Undeclared, in `time > $1 OR time::date > $1::date` | It was a date in both places, so its time of day was lost. |
| Undeclared, in `amount > $1 AND legs / $1 = 3.5` | Each use had its own type, so the division was of integers. |
| The date `01-02-03`, or one with `BC` | It was in the year 1, or `BC` was ignored. |
| An interval of over 292 years in hours | It wrapped round, and changed its sign. |
| A `real`, `char(n)`, `"char"`, `name`, `bytea`, `oid` or `time` | It was taken for a type of ours, with another value, text or order. |

## Cause

Expressions were on an allow-list, but parameters were not. Whatever `arrow-pg` could decode went into the plan.
And PostgreSQL gives an undeclared parameter the type of its first use. Here any cast decided, or each use for itself.

## Fix

`dialect/parameter.rs` lists the types that a parameter may have. Dates, times, intervals and fractions that come as text are read by the code that reads literals.
An undeclared parameter with several uses gets one type. PostgreSQL does not read clauses in the order in which they are written, so the first uses in all expressions must agree, or the query is refused.

## Test

`parameters_and_settings_agree_with_postgres_or_are_errors`.

## Cost

Some queries that had the right answer are refused: those with a parameter of an unlisted type, such as JDBC's `setFloat`, and `SELECT $1::date ... WHERE time > $1`, which needs the cast in both places.
A query with a repeated, undeclared parameter is planned twice.

## Attempts to break it

pgx in four of its modes, lib/pq and node-postgres sent numbers, times, durations and arrays, and got answers. An undeclared `LIMIT $1` or `OFFSET $1` was an error, and is now a `bigint`.
pgx's simple mode writes `LIMIT '1'`, which is still an error.

Undeclared parameters were then put in random nested expressions. That found wrong answers, beside those in [bug 127](bug-127-operands-of-mixed-types.md)'s lists:

- `date($1)` was a cast, and so dropped the offset of `2027-01-04 23:00-05`. It is now a call with a `timestamptz`, as in PostgreSQL.
- In `coalesce(effective_at::date, time) >= $1` the parameter lost its time of day. DataFusion infers it before types are settled, when a `CASE` or a union has its first branch's type.
  A query with such branches now refuses an undeclared parameter whose type may have come from them. That refuses some right answers too, and a cast gets them back.

The same test has these.
