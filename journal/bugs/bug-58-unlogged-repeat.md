# Bug 58: a repeated order left no entry in the action log

Found by: the audit of 4ba760e.

## How it showed

An admin decommissioned a node, recommissioned it, and sent the first order again with the same call id. The node was decommissioned,
and the log ended with `recommission`.

## Cause

The client's call id was the key of the order's entry, so that copies of one request would share it. Any old entry for the same order counted.

## Fix

The server draws every key. A call that says it is a copy shares an entry only if that is the newest about the cluster, is for the same order
and caller, and is under 30 s old. So the log is true whatever the client says.

## Test

`an_order_cannot_hide_behind_an_old_entry_by_the_id_of_its_call` in `crates/tallydb/tests/ports/actions.rs`.

## Cost

A copy of an order costs a scan of the log. It gets an entry of its own if another action has come between, or if it overtakes the first copy.

## Tried and failed

A random number for each session, mixed into the key, was not built. It would leave the same hole within one session.

## Attempts to break it

The reproduction was run again, and holds. By reading, a copy can still overtake another order that is sent at the same moment, as any two orders can, but it cannot hide behind an older entry.

On three real nodes, one decommission was sent five times, through each node and as copies 0, 1, 2 and 255 of one call, with a recommission through another node
after each. The log always ended with the order that was in force.
