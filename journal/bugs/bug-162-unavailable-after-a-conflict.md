# Bug 162: a capture of the rest could be `unavailable`, and get an outcome later

Found by: a reading of the client.

## How it showed

In a scenario, a capture of the rest met a conflict, failed at its next step, and was `unavailable`. The hold was then voided, and a late copy of the first request
was declined under the capture's id. No money can move in this way, since the late copy names amounts that are no longer the rest.

## Cause

The router knows whether a copy of a request went unanswered, but only until that request has an answer. A conflict is one. The capture then takes more requests, and
returned their errors as its own.

## Fix

After a conflict, a failure to read the captures or to send the capture again is `outcome_unknown`.

The client's other writes of several steps were read for the same fault. An atomic batch, a commit that is verified, and the explanation of a decline already
answer so. A late copy of a general transaction that has met a conflict can neither commit nor be declined.

## Test

`a_capture_of_the_rest_that_fails_after_a_conflict_is_in_doubt`.

## Cost

Such a capture is `outcome_unknown` even if every copy was answered, where it was `unavailable` or `overloaded`.

## Attempts to break it

In the runs under faults that [bug 163](bug-163-declined-rest-has-whole-legs.md) describes, nine captures were told only `unavailable`. None had a record afterwards.
A late copy after a conflict was not staged on real nodes.
