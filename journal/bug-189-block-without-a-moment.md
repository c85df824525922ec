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
