# `IS NOT DISTINCT FROM` in a join was lost, or spread

Found by: the audit of 4ba760e.

## How it showed

Counts were 4 for 53, and 53 for 0.

## Cause

A join has one flag for whether NULLs match, and `EliminateCrossJoin` gave one join's flag to others.

## Fix

That rule is gone. A join's keys are chosen once, after every condition has reached it.

## Test

`crates/io/sql/tests/queries.sql`, under "Joins in which NULLs match", which `whole_queries_agree_with_postgres_or_are_errors`
runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
