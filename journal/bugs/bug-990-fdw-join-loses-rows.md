# Bug 990: a join through `postgres_fdw` lost rows

Found by: a tester who played a wallet company's month end (a model).

## How it showed

A bank's file of 500 card payments, joined to the books by reference, matched none, with no error. The company's database sorted as English does. `ORDER BY`, `min`, `max` and `>` also differed from a local copy's.

## Cause

Text sorts by code point here, and the catalog did not say so. The imported columns took the local collation, and PostgreSQL merged rows that it took to be in that order. The test ran PostgreSQL under `C.UTF-8`, where the orders agree.

## Fix

Every column of text has the collation `"C"` in `pg_attribute`, and `pg_collation` has that row. PostgreSQL trusts two more things of such a column, so for `postgres_fdw` they now hold (`dialect/foreign.rs`):
only ASCII letters have a case, and an id with a NUL sorts where its U+FFFD belongs. [connectors.md](../connectors.md) has the options.

A sibling: `lower('É' COLLATE "C")` dropped the collation and gave `é`, where PostgreSQL gives `É`. It is refused.

## Cost

Schemas that were imported earlier must be imported again. Through `postgres_fdw`, `lower`, `upper` and `ILIKE` leave letters beyond ASCII alone, unless the query names another collation, which PostgreSQL then applies itself.

## Tests

`postgres_fdw_gives_what_local_copies_of_the_tables_give`, in a database of ICU's `en-US`, and `tests/faults/sql/fdw_join_loses_rows.py`.
