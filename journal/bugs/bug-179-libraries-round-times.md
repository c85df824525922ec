# Bug 179: two libraries rounded a time the wrong way

Found by: a tester, on real processes.

## How it showed

An `effective_at` in the last microsecond of 2026 came back as 1 January 2027 in TypeScript. One in the last nanosecond did in Python too.
And in Python, a read at a `pandas.Timestamp` of a receipt's exact moment missed that transfer.

## Cause

A commit's time is rounded up, so that a read at it includes the commit. The business date used the same function.
A `pandas.Timestamp` is a `datetime` with nanoseconds, which were dropped.

## Fix

Business dates are rounded down, and the nanoseconds are kept. The times of Go and Java are exact.

## Test

"the last moment of a business day stays in that day", in `clients/typescript/test.js`, its twin in `clients/python/tests/test_client.py`, and `test_a_datetime_with_nanoseconds_keeps_them`.

## Cost

None.

## Attempts to break it

Python, TypeScript and SQL now show 2026-12-31 for the last millisecond, microsecond and nanosecond of that day.
A balance at a receipt's `pandas.Timestamp` includes the transfer, and the feed after it does not repeat it. By reading, no other path in either library converts a business date.
