# A correlated subquery rounded an outer column

Found by: not recorded.

## How it showed

With `c` as `coalesce(nullif(id, 2), 2.4)`, `EXISTS (... WHERE b.id + 0 = a.c)` matched 2.4 with 2.

## Cause

The subquery kept the type that the column had before binding gave it decimal places, and was given a cast to that.

## Fix

A step's inputs are bound before its subqueries, whose outer columns then take the new types.

## Test

`crates/io/sql/tests/queries.sql`, under "Subqueries", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

None.

## Attempts to break it

Correlated subqueries that match integers, fractions and averages with each other agreed with PostgreSQL or were refused, both those written by
hand and those of `grammar_generator.py`.
