# A subquery's column lost its name, and an outer column was read instead

Found by: not recorded.

## How it showed

In `EXISTS (SELECT 1 FROM (SELECT e.account AS id FROM entries e ORDER BY e.id LIMIT 5) x WHERE id = 30)`, the last `id` was the
outer query's.

## Cause

An output column with the name of a qualified sort key is renamed for DataFusion's sake, and kept that name outside its query.

## Fix

The name is restored wherever the query stands in `FROM`.

## Test

`crates/io/sql/tests/queries.sql`, under "Subqueries", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

None.

## Attempts to break it

A column could lose its name in other ways, with the same effect: [bug 118](bug-118-names-of-columns.md).
