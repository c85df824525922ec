# Bug 155: a revoked token went on reading through an SQL cursor

Found by: a tester, on real processes.

## How it showed

A session declared a cursor with `ORDER BY`, and fetched one row. Five seconds after its token was revoked, it fetched the other 19,999 accounts.

## Cause

Only scans checked the token, and a sort has done all of those before its first row goes out.

## Fix

Cursors, portals and `COPY` check the token again before they send a batch, if a second has passed since they last did (`sql/src/portal.rs`).

## Test

`a_secure_node_wants_tls_and_a_live_token_that_may_audit`.

## Cost

A long result makes one small scan a second on a secure cluster. While the last range has no replica in reach, each of those waits for 2 s.

## Attempts to break it

On a real node, a cursor and a suspended portal were refused after a revocation, and a rollback to a savepoint did not bring the portal back. A slow `COPY` of a sort or of groups was cut off.
But a window over a whole table, or the unmatched rows of a `LEFT JOIN`, came as one batch. A slow `COPY` or `SELECT` of those read all 100,000 rows, after a pause of 5 s.
A batch now goes out in pieces of 1,024 rows: `a_large_batch_goes_out_in_pieces_so_that_its_session_can_end_between_them`.

With that change, on a real node, the slow `COPY` and `SELECT` of the window and of the join were cut off after 10,240 rows, as a sort is.
