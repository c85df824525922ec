# Bug 1280: a library's patience doubles at each cut-off node

Found by: a tester of routing and reconnection (a model). It came with the fix of [bug 935](bug-935-large-message-on-a-slow-link.md), and was never released.

## How it showed

Four of ten nodes were cut off, and their addresses came first. All five drivers moved on at 3, 9 and 21 s, and a payment was `outcome_unknown` at 30 s. Before that fix it had its receipt at 12 s.

## Cause

A request that had met silence was allowed twice as long at its next try. A cut-off node opens its stream like any other, so each one doubled that again.

## Fix

After a silence, a library sends one probe as it opens a stream. Only a node that answers it, and so reaches the cluster, is allowed the longer time.

Going by size was rejected. The size of an answer is not known beforehand, and a large batch would still have waited ever longer at cut-off nodes.

## Cost

One small read for each stream that is opened after a silence.

## Test

`tests/faults/clients/patience_doubles.py`, beside `slow_link.py`.
