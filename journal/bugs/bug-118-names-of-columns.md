# Bug 118: a column without `AS` had another name than in PostgreSQL

Found by: an attempt to break the fix of bug 110.

## How it showed

`SELECT a.id::text, b.* ... ORDER BY id` sorted by the number, where PostgreSQL sorts by the text. So it went with `CASE ... ELSE id END`,
`(SELECT ... AS id)`, `(...)::timestamp`, `trim` and `COLLATE`. In a subquery, the lost name was taken for an outer query's column, as in [bug 105](bug-105-hidden-column-name.md).

## Cause

A name in `ORDER BY` means an output column first. Our rules for naming those were only a part of PostgreSQL's. Beside `*`, a cast's name was also hidden, in case `*` had it too.

## Fix

`dialect/names.rs` follows PostgreSQL's `FigureColname`. `ORDER BY` and `DISTINCT ON` find a hidden name, and a subquery in `FROM` gets back each name that only one column has.

## Test

`crates/io/sql/tests/queries.sql`, under "The names of columns without AS".

## Cost

`(SELECT * ...)` as a column needs `AS`, since its name is not known until it is planned. Some columns that were called `?column?` or `case` have PostgreSQL's names now.

## Attempts to break it

Some fifty queries gave an output column an input column's name, with and without `AS`, and used it in `ORDER BY`, `GROUP BY`, `HAVING`, `DISTINCT ON`, a window or
a subquery. Each agreed with PostgreSQL, or was refused.
