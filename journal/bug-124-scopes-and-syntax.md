# Bug 124: more names and syntax whose meaning was not PostgreSQL's

## How it showed

In queries that were written by hand, and compared with PostgreSQL 15:

| Query | What happened |
|---|---|
| `EXISTS (SELECT payer AS balance ... HAVING balance > 0)` | `balance` was the output column. In PostgreSQL it is the outer query's. |
| `EXISTS (... JOIN ... USING (id) WHERE id = 3)` | `id` was the outer query's. |
| `public.accounts.id`, in a subquery that calls something else `accounts` | It was that thing's column. |
| `DISTINCT ON (status COLLATE "C") 1 AS status` | The key was the output column. |
| `WITH pg_totals AS ...`, in a query of none of the tables | It was answered loosely, as a query of the catalog. |
| `NOT EXISTS (...) IS NULL` | `NOT` came before `IS`. |
| `trim(LEADING 'xax', 'x')` | Both ends were trimmed. |
| `ORDER BY -(-2)` | It was a constant, not a position. |

## Cause

All come before the optimizer, as in [bug 110](bug-110-misread-clauses.md): in the parser, in how DataFusion looks a name up, and in our own rewriting.

## Fix

A name that `WITH` defines is not the catalog's, and signs are folded into a literal. `dialect/misread.rs` refuses the rest by name.

## Test

`crates/io/sql/tests/queries.sql`, under "Names that were looked up in the wrong scope" and "More syntax that was misread".

## Cost

The tree does not show which columns an outer query has. So in a subquery of an expression, such a name needs its table's name even where nothing else could be meant.

## Tried and failed

No generator found any of these, not even with its aliases reused and its columns' tables left out at random (5,500 queries). Each round by hand still
finds a few in rare syntax, so more are likely.
