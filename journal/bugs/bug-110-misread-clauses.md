# More SQL whose meaning was not PostgreSQL's

Found by: an attempt to break the fixes of bugs 38 to 50.

## How it showed

About 370 queries were written by hand against the fixes of bugs 38 to 50, and compared with PostgreSQL 15. These were wrong:

| Query | What happened |
|---|---|
| `(SELECT id FROM accounts LIMIT 3) ORDER BY id DESC` | It limited first. PostgreSQL sorts first. |
| `accounts NATURAL LEFT JOIN` something empty with no column in common | No rows. Casts of constants were also matched under the wrong name. |
| `x / 2`, where `INTERSECT`, `EXCEPT` or `USING` matched an integer `x` with a `numeric` | Integer division |
| `WITH RECURSIVE a AS (... UNION ALL ... LIMIT 2)`, where nothing recurs | The limit was dropped. |
| `WITH "public.holds" AS ...` | It hid the table. |
| `SELECT 5 k, count(*) + 5 ... ROLLUP (k)`, or `coalesce(x, 'a')` with `ROLLUP (x IS NOT NULL, x)` | NULL in the totals |
| `nullif` of a date and a timestamp | A timestamp, not a date |
| `'ſ' ILIKE 's'`, and `upper('ᾳ')` | Other rules for letter case |

## Cause

All come before the optimizer, in how DataFusion plans the syntax and in our own rewriting.

## Fix

Clauses after parentheses join the query inside. `INTERSECT` and `EXCEPT` widen their left side. `ILIKE` is `LIKE` of both sides
in lower case, and `upper` knows the Greek letters. The rest are refused by name.

## Test

`crates/io/sql/tests/queries.sql`, from "A matched column has the wider of its two types" to "Letter case".

## Cost

Every `NATURAL` join is refused, and so is `USING` where the left column's type is the narrower. `ILIKE` copies each string.

## Tried and failed

A second generator, `typed_generator.py`, gives every operator keys of every type, and tables of several batches. It found none of
these, nor any other wrong answer.

## Attempts to break it

About 500 more queries were written by hand, on precedence, scopes, aliases, `USING`, literals and frames. They found
[116](bug-116-word-after-an-interval.md), [118](bug-118-names-of-columns.md) and [124](bug-124-scopes-and-syntax.md). A join of a date with a timestamp failed with a message about unique names,
because the converted key had its column's name. Computed keys now get names of their own, and such a join is answered. `SELECT FROM accounts`
broke the protocol, and is now refused.
