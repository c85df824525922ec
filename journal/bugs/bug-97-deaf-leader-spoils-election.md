# Bug 97: a leader that can send but not receive spoils the election

Found by: the simulator's scenarios, on other world seeds.

## How it showed

`a_leader_that_can_send_but_not_receive_is_soon_replaced` failed on 3 of 16 world seeds, with 504 to 515 ms against a limit of 500.

## Cause

The leader went on proposing until it stepped down, which is about when its followers begin to campaign. An entry that arrived between the
pre-vote and the vote left the voters with longer logs than the candidate's. They refused it, and the next campaign came 170 ms later.

## Fix

A leader proposes no redo from 50 ms before its election timeout, until a quorum answers again (`Replica::propose`).

## Test

`a_leader_that_cannot_receive_does_not_spoil_the_election_with_new_entries`. Without the fix it failed on 12 of 16 world seeds, and with it on none of 48.

## Cost

A leader whose last renewal is over 250 ms old, or more with a longer lease, holds its entries back until the next renewal. That can add a round trip.

## Attempts to break it

Only redo is held back. The entry that raises the ceiling on reads is not, nor are those of admin requests and of the archive. So reads were sent to an otherwise idle leader that could not receive, throughout the
7 ms before the vote, at four points between heartbeats. None added an entry or spoiled the election: the calls were refused by then. Admin requests, the archive and such reads under load were not tried.

Both tests of this fault passed on eight more world seeds.

With the fix taken out, the test had come to pass on the default world seed. It now tries 40 moments in place of 10, which include those 10. Without the fix it fails on the default seed and on 6 of 8
others, and with it on none of 17.
