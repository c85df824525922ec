# Bug 151: a read of any staleness denied funded accounts

Found by: a tester, on real processes.

## How it showed

With a `max_staleness_ms` above the time since 1970, a read just after a merge or a restart was answered at timestamp 0, with no accounts. That was 26 of 1,044 reads over three merges.

## Cause

A replica that has just opened has a safe time of zero, which stands for none yet. A stale read took that for a moment, and checked only its age.

## Fix

A replica picks no moment before its range was founded (`range/src/replica/follower_reads.rs`). Such a read goes to the leaseholder.

## Test

`a_replica_that_has_just_opened_picks_no_moment_before_the_books_began`.

## Cost

None was seen.

## Attempts to break it

The first case gave no empty answer in 2,007 reads over three merges, nor in 2,155 over three restarts. Nor did the reads that [tried bug 150](bug-150-stale-read-order.md#attempts-to-break-it),
of which about a fifth allowed any staleness.
