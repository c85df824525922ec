# Bug 973: one slow range makes callers leave every sound relay

Found by: a tester of the cluster's limits (a model).

## How it showed

One cell of six lost its majority. A client's bytes for the five sound cells had gone 99% to its own zone, and then went 26 to 32%.

## Cause

A transfer that waited for its payee was unanswered after 2 s, or got the leaseholder's `Unavailable`. Either way all calls avoided its relay for a second.

## Fix

A relay is avoided only if it has missed a ping, or if the next copy shows that the fault was its own:

- it refused, and the leaseholder then answered directly. An `Unavailable` that took over half a second is not the relay's;
- or it had no answer 250 ms after the leaseholder had given one directly.

The other way was a reply that says who refused. That needs a new format, would still need a guess in a cluster of the old one, and says nothing of a relay that sits on a call.

## Cost

A relay that refuses everything is now avoided one round trip later.

## Test

`a_relay_is_kept_while_it_is_the_leaseholder_that_is_slow_or_stuck`. In `tests/faults/storms/relays_blamed.py`, 82% now stay in the zone. The rest is probably the second copies of the stuck transfers, which go directly.
