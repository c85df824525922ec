# Bug 322: a node with no replica stayed ready while it was cut off

Found by: a tester of the manuals' promises (a model), on 05fafd51.

## How it showed

`/readyz` was still 200 after 40 s, while every request through the node was 503.

## Cause

The only sign of being cut off was that all of a node's replicas had no leader.

## Fix

A node with no replica is ready only while a leaseholder has answered it in the last 5 s: the directory's, or failing that another range's. See [health-judged-once.md](../health-judged-once.md).

## Test

"a new node that is cut off", in `crates/io/server/console/test/hazards.js`, which failed without the fix.
`a_node_with_no_replica_is_ready_only_while_it_reaches_a_leaseholder`, in `crates/testing/sim/tests/readiness.rs`, also takes only the directory down.

## Cost

Up to eight small calls from each such node for each report that fails.
