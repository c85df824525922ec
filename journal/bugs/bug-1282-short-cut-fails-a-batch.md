# Bug 1282: a cut of a quarter of a second fails most of a batch

Found by: a tester of routing and reconnection (a model). It came with the fix of [bug 972](bug-972-resends-keep-a-backlog.md), and was never released.

## How it showed

A gateway's node was cut off for 0.25 s or 1 s, which lost its messages on connections that stayed up. Of a batch of 500 payments, 460 were `outcome_unknown` at 5 s. Before that fix all 500 committed.

## Cause

Each resend was paid from the budget, and an idle gateway had earned only a tenth of that one batch. Calls that were with a node during a cut also waited out their whole 2 s.

## Fix

A resend that is answered before its earlier copy was needed, and earns two more. So any number of lost calls are sent again in a few round trips. Calls that are only slow earn nothing, since their first copy is answered first.

After a time when no node was heard, a call is due 200 ms after its node is heard again, if that node has answered a later call.

Exempting every call that a later one has overtaken was rejected. A cluster whose commits are all slow, and whose reads are not, would get each commit three times.

## Cost

After a held link clears, commits that take over 200 ms may be sent again, within the budget.

## Test

`every_call_that_a_short_cut_has_lost_is_sent_again`, and `tests/faults/storms/short_cut_fails_a_batch.py`.
