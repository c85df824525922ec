# Bug 65: with a store as slow as S3, backups and the feed never finished

## How it showed

One slice of 150 MB lay in a store that took 20 ms for each GET. A backup failed after two minutes. A consumer whose cursor lay in that slice got 503 for ever.

## Cause

Pages were fetched one by one, and no step of a scan was bounded by pages. A poll that timed out dropped its window, and the next began the same one again.

## Fix

A step of a listing or a checksum ends once 128 more pages of the archive have begun. A scan fetches up to 16 pages in one GET. A feed keeps the finished scans of a call that was dropped,
and a poll with the same `after` finds that feed again.

## Still open

Each step still opens every file of its span of time, so thousands of files in a range take too long and too much memory. Scans come in order of key, and going slice by slice needs another order for backups
and SQL; that was not tried. Polls that go to a different node each time still start afresh.

## Test

`a_scan_of_a_moment_in_a_large_slice_reads_few_pages_in_each_step`, `pages_that_were_read_ahead_need_no_trip_to_the_store` and
`a_feed_gets_through_a_slow_archive_although_each_poll_is_given_up`. `known_issue_65_a_scan_of_many_slices_reads_few_pages_in_each_step` is expected to fail.

## Cost

A short scan can fetch a megabyte that it does not need.

## Attempts to break it

The fix was read again, and nothing was found. No new case was run.
