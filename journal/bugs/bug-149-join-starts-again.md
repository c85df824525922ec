# Bug 149: a join on `<` or `BETWEEN` lost rows once its left side outgrew memory

Found by: a tester, on real processes.

## How it showed

With default settings and no fault, transfers were joined to their holds with a `LEFT JOIN`, and then to bands of amounts with `BETWEEN`. At 150,000 transfers the count was right.
At 200,000 it was 1, and there was no error.

## Cause

The code and the guide assumed that a join cannot spill. But DataFusion's nested loop join does, if it has a disk. When its left side does not fit, it executes that side a second time.
An outer join there has already given its unmatched rows, and does not give them again. An `ORDER BY ... LIMIT` keeps its threshold, and loses the rows that are at it.
The spilling join can also skip the unmatched rows of its own right side.

## Fix

A nested loop join runs in a context that has no disk (`spill::without_disk`), so it fails with `53200`, as the guide says. The steps below it get the disk back.
A query of the catalog has no disk at all. The other operators that ask for a disk are sorts and groups, and the sort-merge join, which is never planned.

## Test

`a_join_on_a_band_that_outgrows_memory_fails_and_loses_no_rows`.

## Cost

Some such joins got the right answer by spilling, and are now refused. The query above is refused at 200,000 transfers, unless `--sql-memory-mib` is raised. A query of the catalog cannot spill.

## Tried and failed

Resetting the left side before its second run was not built, since it would leave the third way to lose rows.

## Attempts to break it

On a real node with 64 MiB, 462 queries of growing size were compared with PostgreSQL, half of them while another session held much of the memory. They had inner, outer and full joins,
subqueries, `WITH`, groups and windows. 266 were right, 166 failed with `53200`, and 30 are not supported. None was wrong. Before the fix, 65 of the 231 that ran alone were.
A join in a query of the catalog, which had given 1 row of 1,000, is refused too. psql's `\d` and `\dt` still work with half of the memory in use.
