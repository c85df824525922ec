# A false unique key dropped rows and merged groups in SQL

Found by: the audit of 4ba760e.

## How it showed

Group in a `WITH`, join that to a detail table, and group again by two columns: a count was 3 for 9, and `DISTINCT` and `ORDER BY`
were ignored.

## Cause

DataFusion still took the first `GROUP BY`'s key for unique after the join. Behind this and the next eight bugs lay one habit:
expressions were on an allow-list, but all of DataFusion's optimizer ran.

## Fix

The optimizer has an allow-list too, in `crates/io/sql/src/optimizer.rs`. Of DataFusion's 25 logical rules four remain, with
guards. None of its physical rules does: rows are one stream, and no operator hears what another believes about them. Constant
folding, predicate pushdown and `DISTINCT` are small rules of our own. Functional dependencies are erased from everything in
`FROM`, and again before unused columns are pruned. Queries of the catalog alone keep DataFusion's rules.

## Test

`crates/io/sql/tests/queries.sql`, under "A key that a join has repeated", which `whole_queries_agree_with_postgres_or_are_errors`
runs. That test also compares 1,000 random queries with PostgreSQL, and fails if over 6% are refused. `make compare-queries` runs
more.

## Cost

Past its scans a query uses one thread. On 200,000 transfers in four ranges, with debug builds on a busy machine, the median of
three:

| Query | Before | After |
|---|---|---|
| One account's entries, in order | 0.02 s | 0.02 s |
| The ten largest transfers | 0.36 s | 0.34 s |
| The sum of each account's entries | 0.62 s | 0.72 s |
| `transfers` joined to `entries` | 0.96 s | 1.18 s |
| Totals by month | 0.56 s | 0.89 s |
| A running balance of every account | 1.16 s | 2.73 s |

## Tried and failed

With no reordering at all, `FROM accounts, transfers, entries WHERE ...` ran out of memory, so tables that are listed with commas
are put in a connected order.

PostgreSQL 15 is itself wrong for `ROLLUP` of two columns of a subquery that have one source. The comparison keeps it from merging
subqueries, with `OFFSET 0`. It also skips `DISTINCT` and `ORDER BY` wrongly after `WHERE id = 2 GROUP BY ROLLUP (id)`, so the generator puts such a
condition in a subquery.

## Attempts to break it

A second generator (`typed_generator.py`) chains joins, groups, grouping sets, windows, subqueries and set operations over keys of nine
types, with parameters, and with up to 17,000 rows. Its first 4,300 queries had no wrong answer. Nine sorts and groups of up to 1.5
million rows were compared with 32 MiB of memory: eight agreed, and one was refused for want of memory. Twenty ordinary queries of 1.1
million entries took 4 s at most, and under 500 MiB. Queries written by hand found bugs 110 and 111.
