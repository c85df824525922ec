# Bug 95: a leader that can receive but not send

Found by: the audit of 4ba760e.

## How it showed

`a_leader_that_can_receive_but_not_send_is_soon_replaced` failed on 4 of 16 world seeds. Payments waited for 622 to 1,560 ms, against a limit of 500.

## Cause

1. A leader that steps down for want of a quorum gives its calls back at once. But this leader could hear of the new term a few milliseconds
   before its own timer ran out. It then kept the replies that waited for entries, as if it would soon learn their fate. Its successor
   never hears from it, and so never tells it. The replies were given up only 400 ms later.
2. The node then believed that the range had no leader. As a relay, it kept calls for 1.6 s, for an election that was long over.

## Fix

1. A leader whose quorum has been silent gives its calls back however it is deposed (`Replica::resign`).
2. A relay keeps a call for an election only while most of the range's voters answer it (`node/src/node/relay.rs`).

## Test

`a_leader_that_cannot_send_gives_its_calls_back_when_it_hears_of_a_successor` and `a_relay_that_cannot_send_to_its_peers_keeps_no_call_for_an_election`.
Without the fix, both failed on each of six world seeds.

## Cost

A deposed leader's caller may be told to ask again where it would have had its answer a moment later.

## Attempts to break it

The four scenarios of a leader that can only send or only receive passed on 15 new world seeds.
