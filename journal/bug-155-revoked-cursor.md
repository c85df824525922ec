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
