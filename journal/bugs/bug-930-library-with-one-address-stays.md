# Bug 930: a library with one address never leaves a node that is cut off

Found by: a tester of the connectors (a model).

## How it showed

A load balancer stood before three nodes, and the client's node was cut off. Payments were `outcome_unknown` after 30 s each, in all five drivers, and none made a second connection.

## Cause

To leave a node was to take the next channel. With one address that was the same channel, and so the same TCP connection.

## Fix

A library replaces an address's channel when it leaves that address, for its stream or for a unary call. The old channel is closed once its calls have ended.
One that is younger than half the silence timeout is kept, so that refusals cannot turn into a flood of handshakes.

## Cost

A handshake for each return to an address. Python's and TypeScript's clients in one process no longer share connections.

## Test

`clients/tests/held_link.py`. In `tests/faults/clients/one_address.py`, each driver now has its receipt after 3 s.
