# Bug 56: one message of scans stopped the feed, repairs and the directory

Found by: the audit of 4ba760e.

## How it showed

A read-only token sent each node 60,000 checksums and hung up. For minutes, and after its revocation, the feed, the action log and
transactions with scans failed, no replica could move, and a new leader of the directory could not load it.

## Cause

All large queries shared one first-in, first-out queue. A client's scan had no deadline, and 65,536 of them could wait.

## Fix

The cluster's own large queries have threads of their own. Clients' scans wait in the node, in a queue for each connection, and go to the
engine a few at a time (`crates/core/node/src/admission/scans.rs`). Tokens take turns, and so do each token's connections. A scan is refused
if its session has ended, or if it has waited 10 s, since no sender waits longer for one copy.

## Test

`a_session_cannot_queue_any_number_of_scans` in `crates/tallydb/tests/ports/costly_calls.rs`, and the unit tests of `scans.rs`.

## Cost

Two to eight more threads. One connection has at most eight scans at the engine, so a feed over thousands of ranges makes more trips
through the node's loop. That was not timed.

## Attempts to break it

An auditor opened 12,000 sessions on one connection, with 16 checksums in each. Transfers, a move of the directory's lease and the list of nodes went on.
But the feed, and at times the action log, failed until 3 s after the client had gone.

Turns went by session then, and the node did not know whose a session was, or that it had ended. The driver now tells it both.
`a_client_with_many_sessions_leaves_others_their_turn` in `scans.rs` was the expected failure.

The clients of one gateway also shared one queue at each node. An auditor with 8,000 slow scans of keys under way there had the feed and the action log refused.
The feed now has a gateway of its own, which costs a second connection to each node that it calls. Other scans are shared between tokens, 256 in all, so one token is
`overloaded` beyond 192 at a gateway: `a_token_cannot_have_any_number_of_scans_under_way_at_a_gateway` in `costly_calls.rs`. That test fails without the limit. Other tokens' scans there still wait behind those.

After that the feed, the action log and a transaction with a scan were all served beside 12,000 sessions on one connection, the same on a hundred, and the flood at the gateway.
