# Bug 304: a long ordered batch never got its receipts from a library

Found by: a tester of the client libraries (a model).

## How it showed

1,000 refunds in one ordered call all committed, on a healthy cluster. The call ended as `outcome_unknown` after 30 s, and so did each retry.

## Cause

Reversals go one by one, and the answer comes at the end. A library left a node that had been silent for 3 s, and the next node began again from the first transfer.

## Fix

A stream can ask for heartbeats, which the node sends while it owes answers and can reach a leaseholder. The libraries ask, and keep a node that sends them, unless its last answers were only refusals.
A node also looks up a retried batch's first outcomes side by side, and so goes on from where the last try was.

| Considered | Why not |
|---|---|
| The library probes on the stream | A node does not read a stream whose window is full. And a tenant's probe is refused at once, even by a node that is cut off |
| It probes with unary calls | A balancer may take those to another node |
| Each try gets longer than the last | The first try still puts the call in doubt, and a second dead node takes longer to leave |

## Test

`a_stream_that_asks_for_heartbeats_gets_them_while_an_answer_is_slow`, in `crates/tallydb/tests/ports/stream.rs`, and the slow case in `clients/tests/ordered_tries.py`.

## Cost

A busy stream costs one small call to the first range every 0.75 s. A new batch with more than eight reversals, sweeps or forced transfers begins with one round of look-ups.
