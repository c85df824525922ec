# A subquery's `OFFSET` skipped the wrong rows

Found by: the audit of 4ba760e.

## How it showed

A sum was 70 for 1800, and changed from run to run.

## Cause

`EnsureRequirements` removed the sort under a limit that only skips.

## Fix

That rule is gone. Nothing removes a sort.

## Test

`crates/io/sql/tests/queries.sql`, under "OFFSET without LIMIT", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

See [the allow-list](bug-38-false-unique-key.md).

## Attempts to break it

The second generator and the queries that were written by hand (see bug 38) found no way round this fix.
