# Bug 317: `status` said that all was well while a replaced node had 1 of its 43 replicas

Found by: a tester of long loads (a model), on 05fafd51.

## How it showed

After a node's disk was emptied, `status` exited with 0 while `tallydb_replicas` was 1 of 43. With 2.5 GiB that lasted for minutes.

## Cause

A range counted as degraded only if a voter's node was silent. Nodes did not report that they lacked replicas, though `/readyz` knew.

## Fix

They report it, by the condition that `/readyz` uses. That holds from a start until the node has every replica, and later once it has lacked one for 2 s.
If the node has a vote, `status` and the console fail, and say how many it has. See [health-judged-once.md](../health-judged-once.md).

## Test

"an empty disk", in `crates/io/server/console/test/hazards.js`, which failed without the fix.
`a_node_on_an_empty_disk_reports_that_it_is_catching_up_until_it_is_ready` and `a_node_is_soon_ready_once_it_has_both_halves_of_a_split`, in `crates/testing/sim/tests/readiness.rs`, check the report.

## Cost

A report has two more fields, in format 12 for messages. Each heartbeat makes a few more passes over the node's replicas, which was not measured.
`status` also fails just after an ordinary restart, and takes up to a second longer while a node is behind.
