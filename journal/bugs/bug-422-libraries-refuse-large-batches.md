# Bug 422: the libraries refuse batches that are within every documented limit

Found by: a tester of the libraries and SQL (a model).

## How it showed

An atomic batch of 1,000 transfers with 500 bytes of metadata and four tags of 64 bytes each committed over HTTP. So did an ordered one with 800 bytes of metadata each. All five drivers said `too_large`. The refusal is safe, but an atomic batch cannot be split.

## Cause

Each library caps a request at 768 KiB, so that it fits in a message of the stream, and has no other way to send it. This is a sibling of bug 312.

## Fix

A batch that is too large for the stream goes as the unary `CreateTransfers`, which takes 16 MiB, as HTTP does. Its tries go through the same code as the stream's, which knows what is in doubt.
Its node is probed, as during an audit, and is left if the probes fail or the batch is cut short.

No other request within the limits reaches 768 KiB. By arithmetic, 4,096 legs with the longest names take under 700 KB, and so do 65,536 accounts.

| Rejected on paper | Why |
|---|---|
| Larger messages on the stream | Each of a node's 128 streams holds one, outside the budget for large bodies. And a large message would delay all other requests |
| Split an ordered batch | That does nothing for an atomic one |

## Test

The scenario "a batch may be larger than a stream's message", in `clients/tests/scenarios.yaml`. `clients/tests/ordered_tries.py` plays each of its scripts with a large batch too, and `clients/tests/cut_off.py` has a large batch leave a node.
`tests/faults/clients/small_refusals.py`, with `atomic` and with `ordered`, failed without the fix.

## Cost

A unary call does not show whether it was sent. So if a try at a large batch finds no node, the call is in doubt, and a later refusal is `outcome_unknown`. On the stream it would have been that refusal, or `unavailable`.
