# Bug 403: paging through a pool's holds took time by the square of their number

Found by: a fixer (a model), who checked [bug 301](bug-301-late-endings-on-a-large-pool.md)'s entry against the code.

## How it showed

One client that listed 100 pages of a pool of 10,000 holds read 502,522 versions. And if one rebuild took longer than a request may, each retry began it again, so that the client never got an answer.

## Cause

A gateway's index of holds lasted only while it had readers.

## Fix

An index stays for 15 to 30 s after its last reader came (`crates/io/client/src/reservations/shared.rs`). It goes at once if another needs its room, or if all take over 128 MiB together.
One whose pool has grown by a quarter is rebuilt, so that it stays near the room that it was given.

## Test

`one_client_that_pages_through_a_pool_reads_its_history_once` and `a_retry_goes_on_from_where_the_last_try_had_got`. `an_index_with_no_reader_makes_room_at_once` guards the eviction.

## Cost

A gateway, or a Rust client, keeps that memory for up to half a minute longer.

**Changelog:** Paging through an account's holds no longer reads all of them again for each page.
