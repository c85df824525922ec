# Bug 174: a prepared statement was described with one type and sent with another

Found by: a tester, on real processes.

## How it showed

A `UNION ALL` of a count and an average had a `numeric` parameter that was turned to text. It was described as `bigint` and sent as `double precision`, so asyncpg read 1.0 as 4607182418800017408.

## Cause

Such a query can be optimized only once it has its parameter. The description then came from the raw plan, in which a column of mixed types has that of its first branch. Nothing compared it with the bound plan.

## Fix

A statement keeps the types that it was described with, and a `Bind` that gives others is refused (`sql/src/query.rs`).

## Test

`described_and_sent`, in `crates/tallydb/tests/ports/sql/sessions.py`.

## Cost

PostgreSQL answers these queries. Here they need a cast in the first branch, if the driver describes statements.

## Attempts to break it

The three first queries are refused, and the cast that the journal suggests gives the right answer.
Of 962 prepared statements, with several values and nulls, and counting each of two time zones, the 12 that were sent with another type are refused, no other is, and no type depends on a value. A Describe of the statement after its Bind still gives the wrong type, and a `DECLARE` of such a query is now refused needlessly. Both are now fixed, and tested in `sessions.py`.
