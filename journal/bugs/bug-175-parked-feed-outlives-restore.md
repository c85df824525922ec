# Bug 175: a feed that was parked before a restore hid the restored changes

Found by: a tester, on real processes.

## How it showed

Someone polled the feed of a new, empty cluster, and hung up. A backup was then restored. A consumer that started afterwards, with its cursor from the old cluster, got none of the 20 transfers above it,
and a `through` that was beyond them.

## Cause

The abandoned poll's feed was parked, having found nothing up to that moment. The restore wrote into that past, and the consumer was given the parked feed, since its cursor lay in the span that had been read.

## Fix

A feed is parked with the moment at which the books began, which a restore changes. Each page asks for that moment, and takes only a feed that has the same (`server/src/api/changes.rs`).

## Test

`a_poll_that_was_abandoned_before_a_restore_hides_no_change_after_it`, in `crates/tallydb/tests/ports/backup.rs`.

## Cost

Each page of the feed takes one more round trip, to the first range of the ledger. That made [bug 71](bug-71-feed-beside-idle-consumers.md#open-again) worse.

## Attempts to break it

The first case gives 20 of 20 changes.
Polls of about 100 spans were then abandoned on three nodes, before and all through a restore. Later consumers of 41 of 104 spans missed changes before the fix, and none of 220 after it, with the target split or not.
