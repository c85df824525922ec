# Bug 65: with a store as slow as S3, backups and the feed never finished

Found by: the audit of 4ba760e.

## How it showed

One slice of 150 MB lay in a store that took 20 ms for each GET. A backup failed after two minutes. A consumer whose cursor lay in that slice got 503 for ever.

## Cause

Pages were fetched one by one, and no step of a scan was bounded by pages. A poll that timed out dropped its window, and the next began the same one again.

## Fix

A step of a listing or a checksum ends once 128 more pages of the archive have begun. A scan fetches up to 16 pages in one GET. A feed keeps the finished scans of a call that was dropped,
and a poll with the same `after` finds that feed again.

Each step still opened every file of its span of time. Now a node answers a scan of more than 32 slices with the *periods* to cut it into, and the client goes over the same keys once for each
(`crates/core/types/src/scan.rs`). A comparison of replicas uses the same periods for all of them, a feed shortens its window, and the action log scans rows.

A node also keeps a feed that is in the middle of a window for an hour, and before others, so that polls get through even if a load balancer sends each to another node.

## Test

`a_scan_of_a_moment_in_a_large_slice_reads_few_pages_in_each_step`, `pages_that_were_read_ahead_need_no_trip_to_the_store`,
`a_feed_gets_through_a_slow_archive_although_each_poll_is_given_up`, `a_scan_of_many_slices_reads_few_pages_in_each_step`,
`a_feed_that_is_getting_through_a_slow_archive_outlasts_the_other_parked_feeds` and
`the_feed_the_action_log_and_a_comparison_of_replicas_go_through_many_slices`.

## Cost

A short scan can fetch a megabyte that it does not need. A scan of many slices is no longer in order of key as a whole, and passes the rows on the disk once for each period. Scans have a new kind and a new answer.
All of a range's rows are written to the archive at least once in 128 slices that have a file.

## Attempts to break it

An audit or a listing of accounts at an archived moment had the same fault. Its steps were bounded only by rows, and it went back to the last checkpoint, however many files ago that was. Dormant rows
never got another checkpoint, and nor did a stretch of keys with only records. Such a step now ends after 128 pages too, a checkpoint is due after 128 slices even if its file has nothing else, and stretches with no rows are passed over.
The tests are `a_scan_of_the_rows_at_an_archived_moment_reads_few_pages_in_each_step` and `a_scan_of_the_rows_at_an_archived_moment_opens_no_file_where_there_are_only_records`.

On three real nodes with 174 files, a comparison of replicas, the feed, an old audit, and a self-contained backup with its restore were all right. No archive with thousands of files has been tried on real nodes.

Three real nodes then took 9,630 transfers, and some holds, in 204 slices and 899 files, while ranges split, merged and changed hands. SQL's tables agreed with the clients' own record, and with what
they had said of three moments under load. The feed from the beginning was the same as a live one. The replicas agreed, and three backups (a layer, one that names the archive, and one restored to an earlier moment) gave the same tables.

The test of the feed fails if a dropped call's scans are thrown away, and also if the next poll cannot find a feed that has yet to give a page. The test of parking fails with the old rule, by which the oldest feed went first.
