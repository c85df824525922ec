# Bug 116: `interval '2' minutes` was two minutes

Found by: an attempt to break the fix of bug 110.

## How it showed

PostgreSQL gives two seconds, in a column called `minutes`.

## Cause

The parser takes many words for an interval's unit. PostgreSQL takes only `year`, `month`, `day`, `hour`, `minute` and `second`.

## Fix

The other words are refused.

## Test

`crates/io/sql/tests/queries.sql`, under "The names of columns without AS".

## Cost

Write `interval '2 minutes'`.

## Attempts to break it

Other units and forms agreed with PostgreSQL, or were refused. But a precision before the string was ignored, and a column called `interval` was taken for the keyword.
[Bug 124](bug-124-scopes-and-syntax.md) has both.
