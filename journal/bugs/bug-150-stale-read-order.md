# Bug 150: without a majority, a stale read depended on the order of its accounts

Found by: a tester, on real processes.

## How it showed

Three of five nodes were killed. With `max_staleness_ms`, accounts 11 and 1 were read, but 1 and 11 were `unavailable`. They were in two ranges. Nothing was lost, and no answer was wrong.

## Cause

The first account's range picked the newest moment that its own log covers, and the others were read at that moment. Another range's log may not reach it.

## Fix

Every account's range picks a moment, and all are read at the oldest (`Client::balances`).

## Test

`a_stale_read_without_a_majority_is_answered_in_any_order_of_accounts`.

## Cost

A stale read of several accounts reads each of them twice, and is as old as the range that is furthest behind, within its bound. That was not timed.

## Tried and failed

Asking again only after a refusal was not built. The refusal comes when the request's time is up.

## Attempts to break it

The first case is answered in both orders. On five real nodes under load, 3,924 stale reads of 40 shuffled accounts were answered across splits, merges, restarts, a pause and bad clocks.
Each summed to zero and was within its bound, and 500 that were read again at their timestamps were the same. With three nodes killed, six reads of six were answered.
