# 32. An endless timeout broke Python and TypeScript

Found by: the audit of 4ba760e.

## How it showed

With `math.inf`, Python raised `OverflowError` while the payment committed. With `Infinity`, TypeScript gave each try 1 ms, or
ended the process.

## Cause

The timeout went unchecked to timers that cannot hold it, after the request had been queued.

## Fix

Each library caps a timeout at about 24 days where it takes it, and refuses one that is no number. Go needs that only for its
silence timeout.

## Test

The tests of an endless timeout in `clients/typescript/test.js` and `clients/python/tests/test_client.py`.

## Cost

None.

## Attempts to break it

Java's client paid, read and audited on a real node with the longest `Duration`, and refused at once with a negative one. The other libraries were only read.
