# Bug 632: a second `presume-lost` went on without a node that had come back

Found by: a tester of [the order](../presume-lost.md) (a model). No release had it.

## How it showed

Nodes 3, 4 and 5 committed alone, and then all five lost power. The volume of node 3 was rolled back by about 0.1 s, which no mark shows, and node 5 was gone.
Node 4 was late, and was presumed lost. That opened nothing, since node 5 was missing too. Node 4 then started, with the commits, and node 5 was presumed lost.

The command succeeded, and named node 4 both as lost and as a holder of the order. Nodes 1, 2 and 3 elected a leader over its refusal, and acknowledged transfers were gone, in three runs of three.
They were kept without the first order, and also if the rollback was long enough for node 4 to show it.

## Cause

Orders add up, and one ended only once a range had admitted its node, which a range with no leader cannot do. So the second order was in effect for both nodes, though an order that named both would have been refused.
The safety argument takes the operator's word for all that are presumed. The operator had given it only for one missing disk beside the one that had forgotten.

The model did not show it, since it takes the operator's word to cover the nodes of all orders together.

## Options

| | |
|---|---|
| Tell operators to count every node that they have ever named | The manual nearly said so. But the node runs and answers, so nobody would |
| Each order replaces the last | In a large cluster, nodes of different cells print different commands |
| End an order as soon as its node is heard | An empty node that starts just after the order would make its ranges wait for a copy again |
| **A new order ends those about nodes that have returned** | Chosen |

## Fix

A node has returned if the holder has had a frame from it since the order, or if it has answered the new order's census, as it does before its store is open. It then votes as any other.
If it has gone again, the command names it as one that has not taken the order, and it can be presumed anew.

## Cost

If it has returned empty, a range that is still waiting at the second order also waits for its copy, as for any stand-in.

## Tests

`an_order_does_not_add_to_one_about_a_node_that_has_been_back_since`, and `tests/faults/rolled_back_volumes.py second-order`.
