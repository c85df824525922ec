# Bug 331: a stream's message of answers exceeded 4 MiB

Found by: a tester who followed up others' leads (a model), on 05fafd51.

## How it showed

Look-ups of two holds of 1,024 legs, with 115 and 33 captures, came in one message of 4,361,821 bytes. gRPC's libraries refuse that by default.

## Cause

A message ended only after it had passed 1 MiB, so an answer of 3.4 MB could follow almost 1 MiB of others.

## Fix

A message ends before an answer that would take it past 1 MiB. That answer begins the next.

## Test

`a_message_ends_before_an_answer_that_does_not_fit`, in `crates/tallydb/tests/ports/stream.rs`. It passed without the fix at first, since a small node's window held under 1 MiB of its answers.
It now leaves twelve answers of 686 KB unread, and without the fix two came in one message.
`smaller_answers_come_in_messages_of_at_most_a_mebibyte` leaves twelve of 265 KB, which come three to a message. Both offer a window of 64 KiB, since with the usual one few of those ever gathered.

## Cost

One comparison for each answer that is not a receipt or a balance.
