# Bug 147: refusals piled up on their way to the sessions

Found by: an attempt to break the fix of bug 54.

## How it showed

Routing clients sent three nodes of 256 MiB millions of small reads a second, and read the replies, which were nearly all refusals. On a crowded machine one node
reached 870 MiB, in one run of four. With one of its threads for calls starved on purpose, a node reached 983 MiB.

## Cause

One task passes each turn's replies to their sessions, from a channel with no bound. Other threads went on bringing calls while that task stood still,
and the node refused them as fast as they came. A session's backpressure counts only the replies that have reached it, and the budget of
[bug 54](bug-54-unread-answers.md) only the bytes of rows.

## Fix

Credit-based flow control. The permits of the calls that a turn takes go with that turn's replies, and come back once those are delivered (`crates/io/server/src/inbox.rs`).
The starved node then took 273 MiB.

## Test

`a_flood_of_calls_holds_up_only_calls_until_their_turns_replies_are_delivered`, and `tests/faults/refused_calls.py` with a real node.

## Cost

A turn that takes calls now wakes the delivering task even if it has no replies. That was not timed.

## Attempts to break it

A secure node of 256 MiB was flooded with small reads by 32 routing sessions that reconnected at once. Meanwhile it was stopped, started, killed and started again.
It stopped in 6 s, served within half a second of each start, and made every transfer that its own gateway was given. A reading found no way to lose a permit: the delivering task waits for no client, and
permits that no turn has passed on come back at the next.
