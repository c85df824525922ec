# Bug 802: a new node was ready, and took no payment while the ledger's last range was down

Found by: the fixer of [bug 640](bug-640-gates-after-a-restart.md), and staged by a tester (both models).

## How it showed

The cell with the last range was down, and a node joined the other. It passed `/readyz`, and refused every payment, though the accounts' range had all its replicas.

## Cause

Only the two gates' rows, or the node's own note that it had seen them, could open the gates. Those rows lie in the last range.

## Fix

Neither gate ever shuts again in one cluster. So a node whose gates are shut asks one peer each second, and takes its word. To fail `/readyz` instead would have left the node unable to serve the leases that it is given.
This matters more since [reads wait for the row too](../import-gate.md).

## Cost

The question is new in format 14, so it is not asked before the finalization. A node of a standby or of an empty cluster makes one short connection a second.
If no node has seen the rows, as at the first start after a recovery, they are still needed once.

## Test

`tests/faults/growth/new_node_needs_the_last_range.py`.
