# Bug 239: a list of names in SQL read the whole table

Found by: timing what the manual says. No release had the indexes, and no answer was wrong.

## How it showed

One node had 40,000 named accounts, on a busy machine. Each time is the best of three.

| Filter | ms |
|---|---|
| `name = $1` | 12.5 |
| `name = ANY($1)`, of one name | 163 |
| `name IN ('c/0')` | 170 |
| `name LIKE '%/77'`, which must scan | 135 |

## Cause

DataFusion combines lists as sets, and forgets NULL. So the binder hides each list that may involve NULL in a conversion, and `EXPLAIN` showed
`pg:convert(accounts.name IN (...))`. That hid it from `bounds.rs` too. `name` and `reference` may be NULL, so none of their lists reached an index.
Nor did a list of ids or tags with a NULL in it.

The first guess was that parameters were to blame, but literals were as slow. The test of the indexes compared their rows with a scan's, which a second scan passes too.

## Fix

`bounds.rs` looks through that conversion, and leaves out a list's NULLs. The filter is still applied as it was written.

An empty array still scans, as the manual says. It becomes `x IS NULL AND false`, and a condition that names no column is never moved to a scan.

## Test

`a_list_in_sql_reads_only_the_rows_that_it_names`, in `crates/tallydb/tests/ports/tags.rs`, counts the rows that reach the filter. It failed without the fix.
