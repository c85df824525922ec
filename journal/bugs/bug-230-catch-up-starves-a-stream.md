# Bug 230: catch-up scans could starve the stream that the feed waited for

Found by: a scenario, after an unrelated change to the order of scans. No release had it.

## How it showed

A consumer of a busy archive never got its next page, although every node answered.

## Cause

The newest catch-up scan was sent first. With few scans at once, a stream that had finished got its next push, and put more scans ahead of those of a stream that was behind.
Polling had one window for all ranges, so there the order had not mattered.

## Fix

Scans are sent oldest first (`ledger/src/feed/streams.rs`).

## Test

`a_feed_scans_fewer_ranges_at_once_if_the_archive_cannot_keep_up`, in `crates/testing/sim/tests/busy_archive.rs`, which never ended without the fix.

## Cost

None is known.
