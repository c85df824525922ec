# Bug 189: a block whose first query read no table did not fix its moment

Found by: a tester, on real processes.

## How it showed

After `BEGIN; SELECT now()`, another client made a transfer. The block's next query saw it. The documents say that all of a block's queries see the timestamp of the first.

## Cause

The timestamp was picked by the first scan of the books.

## Fix

In a block, every query picks it before it runs, unless an earlier one has (`sql/src/portal.rs`).

## Test

The last lines of `crates/tallydb/tests/ports/sql/auditor.py`.

## Cost

Inside a block, even a query of `nodes` or of the catalog needs the ledger's first range. During an outage, run those with autocommit.

## Attempts to break it

The first case holds for all its eleven first queries. On five nodes, twelve more kinds, among them `COPY`, cursors, `EXPLAIN` and a query in a savepoint that was rolled back, each hid a transfer that followed at once, 10 times of 10.
With no majority, `SELECT 1` fails after 5 s in a block, obeys `statement_timeout` there, and is still answered outside one.
