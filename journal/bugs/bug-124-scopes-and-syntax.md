# Bug 124: more names and syntax whose meaning was not PostgreSQL's

Found by: an attempt to break the fix of bug 110.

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

## Attempts to break it

Some 700 more queries were written by hand: precedence, literals, keywords as names, scopes, and what auditors ask. Five more shapes were misread, and
are now refused:

| Query | What happened |
|---|---|
| `interval - x`, or `interval x`, of a column called `interval` | It was the interval `-x`, or `x`. |
| `interval (0) '1.6 seconds'` | The precision was ignored. |
| `substring(s FROM ('2'))` | The pattern was a position. |
| `current_role`, beside a column of that name | It was the column. |
| An aggregate in a `WINDOW` that nothing uses | The rows were not made one group. |

They also found [bug 127](bug-127-operands-of-mixed-types.md). And the fix refused too much: `(SELECT public.accounts.id FROM public.accounts) accounts`, as
query builders write it. Such a name is now let through where its own `SELECT` has that table in its `FROM`.
