# Bug 53: a revoked token moved money at any later time

Found by: the audit of 4ba760e.

## How it showed

A routing client sent many reads and a refund, ended its half of the stream, and read nothing. Its token was revoked. When it
began to read, 75 s later, the refund was paid.

## Cause

A session watched its token only while its client was still sending. A write that needs a look-up then waited, on a task of its own,
for the client to read. So the client chose when the write took effect. It could do the same, for less long, with a slow body or
an ordered batch.

## Fix

A session waits for its client in one place, before it checks a call, and a call that was taken waits only for the node. The token is
watched until the session ends. It is also checked again wherever work starts: after a body has arrived, before each group of a
session's or a stream's calls, after a write's look-ups, and before each item of a batch.

## Test

In `crates/tallydb/tests/ports/slow_clients.rs`: `a_session_that_has_finished_calling_still_ends_with_its_token`,
`a_write_that_was_taken_does_not_wait_for_its_client_to_read`, `a_body_that_ends_after_the_revocation_is_refused` and
`an_ordered_batch_ends_with_its_token`.

## Cost

One more look-up in the token cache for each body, group of calls and item of a batch. It was not timed.

## Attempts to break it

A token was revoked through one node while another held twelve of its HTTP requests, each without its last byte or its last chunk: transfers, batches, holds,
freezes, splits and new tokens. All got 401. A session's write that lacked its last byte, and writes sent behind unread replies, changed nothing either.
