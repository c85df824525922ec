# Bug 278: a node that had just started committed writes that named another history

Found by: a tester of the client libraries (a model).

## How it showed

Payments with the wrong `tallydb-history` got 410, until the node was killed and started. Then four of them committed.

## Cause

A node that did not know its history yet passed any id with its cluster's name, so that a write need not wait for the first range.

## Fix

That of [bug 277](bug-277-stream-across-restore.md): the gateway asks the range that the write needs anyway. Answering `unavailable` meanwhile would have made a node with no replica depend on the first range.

## Test

That of bug 277, whose new client is in the state of such a node's gateway.

## Cost

One more round trip, until the node knows its history.
