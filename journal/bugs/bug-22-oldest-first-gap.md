# Statements read oldest first left a gap between periods

Found by: the audit of 4ba760e.

## How it showed

With `order=oldest` and a `through` a moment ahead of the leaseholder's clock, the page was complete, and a later transfer was
stamped below `through`. It was in neither that statement nor the next.

## Cause

Each order settled its upper bound by itself. Oldest first read at `through` only if that was below the present, so the row's
floor was not raised to it.

## Fix

Both orders call `upper_bound`, which reads the account at `through`. The simulator's random runs now read periods in both orders,
with bounds in the near future.

## Test

`a_period_that_ends_in_a_moment_gains_no_entry_once_it_is_answered`.

## Cost

A first page, newest first, takes one more read. Oldest first, a `through` that is a moment ahead is waited for.

## Attempts to break it

Three real nodes took 600 atomic batches and 2,400 captures while each was killed in turn. Every account's statement was then paged in
both orders, and compared with the feed: live, from the archive, and on a restored cluster. All agreed.
