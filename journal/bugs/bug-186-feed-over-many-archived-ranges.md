# Bug 186: the feed made no progress over many archived ranges

Found by: a tester, on real processes.

## How it showed

One node had 48 ranges, each with one full file in a healthy store that took 20 ms for each GET. The feed from the beginning gave 0 of 24,480 changes in 74 s. Every poll ended with 503, and blamed the archive.
An audit at an archived moment failed in the same way, at 50 ms for each GET. It is a sibling of [bug 65](bug-65-slow-archive.md).

## Cause

A feed or an audit scans up to 64 ranges at once. A scan that needs the archive leaves the fair queue, and goes to one of 8 threads. If it waits 2 s for a thread, it fails as if the archive were down.
That one error made the feed throw away its window, with all its finished scans, and the next poll began the same work.

## Fix

If a scan finds the archive unreachable while it is one of more than 8, the feed or the audit sends it again, and goes on with 8 at a time. A scan that fails even so is reported.

A feed also keeps its window after `unavailable`, `overloaded` or a fault of the archive, since other readers can fill the threads too. The window is cut to the length that a new one would have had, which needs no scan to be repeated.

On a debug build, the first case then gave 24,008 changes in the 72 s that it was given, and one poll ran out of time. The audit took 7 s. With `memory_mib` at 512, the feed gave 9,838 changes in 153 s, where it had given none:
each window is small there and reads the files again, and nine polls still ended with 503, some of which blamed the archive.

## Test

`a_feed_scans_fewer_ranges_at_once_if_the_archive_cannot_keep_up`, `a_feed_keeps_its_finished_scans_when_another_fails` and `an_audit_scans_fewer_ranges_at_once_if_the_archive_cannot_keep_up`,
in `crates/testing/sim/tests/busy_archive.rs`. The simulator's nodes have no limit on threads for the archive, so the tests refuse scans on the client's side.

## Cost

Over more than 8 ranges, an archive that is really down is reported one round of scans later. A feed whose poll failed is parked for up to an hour, within the same bound on memory. No format changed.

Keeping such scans in the fair queue was not tried: while the archive is down, they would hold up the scans that do not need it.

## The rest of it

A busy archive was still called unreachable, and an audit beside other readers still failed. The node knows which it is: whether its latest read reached the store. If it did, a read that gets no thread is now `overloaded`.
An audit or a feed halves its scans on each such refusal, down to one (`crates/io/client/src/scan_limit.rs`), which replaces the step from 64 to 8. An archive that is down is reported at once again.

The tests are `an_audit_finishes_beside_other_readers_of_the_archive`, which was an expected failure, and `an_archive_that_is_only_busy_is_not_blamed`. They mock the node's side, whose choice has no test of its own.

## Attempts to break it

The first case gave all 24,480 changes in 43 s, and one poll ran out of time. With 24 archived ranges on a node of 512 MiB, and a store that failed half or all of its GETs for 7 s at a time, the feed gave the same 12,240 changes in the same order as before they were archived, through 10 polls that ended with an error.
