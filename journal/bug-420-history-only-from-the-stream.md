# Bug 420: the libraries learned the history only from their stream

Found by: a tester of the libraries and SQL (a model).

## How it showed

A node had its 128 streams open. A new client's audits and feed worked, but its `history` stayed empty. The cluster was replaced by a restore that lacked a payment which the client had seen. Its audit and transfer then succeeded there, with no `history_changed`, in all five drivers.

With two of three addresses dead, `history` was still empty after the feed's first page in 12 to 22 of 30 clients of Java, Python and TypeScript. A consumer would store that cursor with no history.

## Cause

Each library read `tallydb-history` only from the stream's headers. Unary answers have it too.

## Fix

Open. No fix has been tried, for lack of time.

## Test

`tests/faults/clients/history_from_unary.py`, with and without `dead`, expected to fail.
