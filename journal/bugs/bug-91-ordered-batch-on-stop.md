# Bug 91: an ordered batch got no answer when its node stopped

Found by: the audit of 4ba760e.

## How it showed

A node was told to stop during a stream's ordered batch of 1,000 transfers. It closed the connection with no answer, and 385 had committed.

## Cause

A stopping node waits one `request_timeout`, and a batch went on starting items through all of it.

## Fix

No item of any batch starts after the stop. The rest are `unavailable`, and the answer goes out once the items under way have ended.

## Test

In `crates/tallydb/tests/ports/slow_clients.rs`: `an_ordered_batch_is_answered_when_its_node_is_told_to_stop`.

## Cost

A batch that would have ended in time is now cut short, and must be sent again.

## Attempts to break it

The reproduction was run again, and holds. A node was also told to stop during three batches over HTTP: an ordered one, 60,000 independent transfers and 60,000 openings.
All were answered, with no unknown outcome, and the payee had exactly what was reported as committed.
