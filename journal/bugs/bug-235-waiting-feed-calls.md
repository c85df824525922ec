# Bug 235: one client's waiting feed calls shut out other consumers

Found by: reading. No release had the pushed feed.

## How it showed

One client sent a node 3,000 calls for the feed, with a cursor a little ahead of the clock. Another client's consumer, which was up to date, got none of the next three transfers.

## Cause

A node let 2,048 calls wait for its resolved timestamp, and refused whichever came next. A consumer that is up to date always has to wait.

## Fix

The calls wait by owner, as scans do. When there are too many, the owner with the most loses its newest (`node/src/node/feed.rs`).

## Test

`a_client_with_thousands_of_waiting_calls_shuts_no_other_consumer_out`, in `crates/testing/sim/tests/pushed_feed.rs`, which failed without the fix.

## Cost

None is known. As with scans, all calls that come through one gateway or relay have one owner.
