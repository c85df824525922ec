# Bug 972: one client's resends make a backlog of two seconds permanent

Found by: a tester of the cluster's limits (a model).

## How it showed

A link that was 70% full carried only half of the load for 8 s. Twenty seconds after it was mended, 43 to 78% of requests still failed, with 0.5 resends for each.

## Cause

A call was sent again after 2 s and 4 s, though its first copy was only queued. Nothing bounded those resends.

## Fix

A call is sent again only once its own node has replied to one that was sent a second later, and only within the budget (`routing/src/router/resends.rs`). A queue keeps its order, so it never gives that sign.

## Cost

Where many calls are lost on a link that stays up, they are sent again over several round trips, and not at once ([bug 1282](bug-1282-short-cut-fails-a-batch.md)). Decisions and their recovery are exempt.

## Test

`a_backlog_on_a_link_ends_once_the_link_has_room` in the simulator, `no_call_is_sent_twice_because_all_answers_are_late`, and `tests/faults/storms/resend_loop.py`.
