# Bug 389: feeds and SQL on sound ranges waited for the ledger's first range

Found by: a tester who checked a record of requests (a model). 05fafd51 had it.

## How it showed

On ten nodes, the first range lost its majority. The feed of another span was `unavailable` throughout, and so was every query. A query gave up after 5 s, and not 30 s.

## Cause

Each took the present from the first range's leaseholder.

## Fix

A feed asks the range at the start of its own span. SQL, the action log, a stream's heartbeats and two commands use `Client::any_clock`, which also asks the directory if the first range has not answered in 0.8 s, and waits as long as a scan does.

## Test

`tests/faults/ports/first_range_lost.py`, which failed without the fix, and `a_clock_can_be_read_while_the_ledgers_first_range_is_down`.

## Cost

None while the first range answers. Without it, each query takes 0.8 s longer.

## What is left

A query does not know its ranges when it takes its timestamp. So it still waits if the first range and the directory are both down, as a secure cluster does anyway after a minute with no directory.
