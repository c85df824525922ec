# Bug 630: a decommissioned node on an empty disk gave the advice for a new cluster

Found by: `tests/runbook/test.sh`, and a tester of the manual (a model).

## How it showed

The runbook's test failed at "a torn transfer", where it moves a range to node 1. That node's log said that it had found no cluster, and to run `init` or check its `seeds`.
Builds of 54a6d476 and of c17164ff both failed in that way.

## Cause

The test decommissions node 1, and later starts it empty in a recovered cluster. Since the fix of [bug 384](bug-384-recovery-forgets-leavers.md) it stays decommissioned there, as it should. The test was not changed with that fix.

The fault of the system was that it said so badly. `/readyz` was right, but the log gave the advice for a cluster that has yet to be founded, and named the reason only among its lines about failed connections.
`recover plan` did not list the nodes that stay decommissioned, and `node list` does not show them.

A first guess was that the node had kept a stale replica when it left. That bug was real (0098d16e), but was not this one.

## Fix

The log and the answers of an empty node say that it is decommissioned, if its peers say so. The plan lists such nodes.

## Tests

`a_decommissioned_node_on_an_empty_disk_logs_why_it_finds_no_cluster`. The runbook's test now requires that the plan lists node 1, and that it is refused and says why. It then recommissions it, and goes on as before.
