# Bug 190: a feed went on in another history

Found by: a tester, on real processes.

## How it showed

A consumer took one page of ten transfers, which a recovery from survivors then lost. A node that had not restarted gave it the other nine from its parked feed, and then the same ids again once they were resent.

And `tallydb feed` was behind when its cluster was replaced at the same addresses. It read on through the new cluster while that was empty, and so skipped 100 transfers that the restore then loaded.

## Cause

A feed trusted what it had read ahead for ever, and compared its cursor with the beginning of the books only once. The fix of [bug 175](bug-175-parked-feed-outlives-restore.md) covers only parked feeds, and only a restore.

## Fix

Before it scans or gives out a page, a feed checks its history, unless it has done so in the last second: the cluster's name, the beginning of the books, and its ranges' revivals (`client/src/history.rs`).
If any has changed, it forgets what it read ahead. If the books began after its cursor, it refuses the cursor as `invalid`, as a poll does.

## Test

`a_feed_forgets_what_it_read_ahead_of_a_range_that_went_back` and `a_feed_does_not_go_on_in_a_cluster_that_was_founded_after_its_cursor`, in `crates/testing/sim/tests/survivors/readers.rs`.
The simulator's other clients have no `Runtime::uptime`, so their feeds make no check.

## Cost

One request to each of the feed's ranges, and two more, before its first scan and then once a second. That was not timed.
While one of those ranges has no leaseholder, a feed that is behind now stands still too, though it has read ahead or a follower could answer.
`tallydb feed` ends with an error if it meets the new cluster before the restore.

## Limits

The check relies on a replacement or a recovery taking more than a second. A consumer that was given lost changes before they were lost is not told.

## Considered and rejected

A range could refuse a scan from before its books began, but no range sees what was read ahead. Dropping every old feed would keep a consumer of a slow archive from ever getting a page.

## Attempts to break it

The parked feed now gives each resent transfer once, and `tallydb feed` exits with 2 when it meets the empty new cluster.
In three runs on four real nodes of 64 MiB, amid splits, merges, kills and pauses, a consumer that changed nodes and `tallydb feed` each got all of 21,594 confirmed transfers once, in the same order, and only connections to killed nodes failed. A feed also went on through a recovery and the merges after it, and works with each role's token.
