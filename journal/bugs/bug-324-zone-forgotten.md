# Bug 324: `TwoZonesImpaired` forgot a zone that had been down for a day

Found by: a tester of the manuals' promises (a model), with `promtool` on written series. 05fafd51 had it.

## How it showed

A second zone went down 25 hours after the first, and nobody was paged. The same tester read that a cluster which keeps the default `zone` could lose its majority with no page.

## Cause

A dead node's zone came from the last day of `tallydb_info`. And with one zone there are never two to be impaired, while `RangeWithoutLeader` listens only to nodes that are ready.

## Fix

A recording rule carries each target's zone forward from its own last value. A node that was never heard counts as a zone of its own.
Treating every long-dead node so was simpler, but would have paged once one zone of two nodes had been down for a day. Labels in `prometheus.yml` would have helped only those who added them.

`TooManyNodesImpaired` pages for a cluster of one zone or two, once more nodes are out than it has zones.

## Test

Three cases in `tests/monitoring/alerts.test.yml`, each of which failed on the old rules.

## Cost

Two targets that are listed before their nodes have ever started now page.

## A lead that needed no change

The shipped unit has `OOMPolicy=continue` already, so the SQL process's death does not stop the node. That is still untried under a running systemd.
