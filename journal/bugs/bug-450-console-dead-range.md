# Bug 450: the console showed a range with no majority as led and busy

Found by: a tester of the console (a model), in Chromium, three times of three.

## How it showed

Three followers of the busiest range were killed, of 25 nodes. `range list` said that it had no leader. The console kept its leaseholder and its load for the 62 s that it was watched.

## Cause

The directory keeps a range's last report for ever. Four readers each decided for themselves whether to believe it. `range list` did so only if the leaseholder had answered, and the console unless the
leaseholder's node was silent. `/v1/ranges` gave it with `fresh: false`, and SQL's `ranges` gave it with no such mark.

## Options

| | |
|---|---|
| Believe a report for 3 s past its lease, as the console's banner did | It costs one call. But it is a second rule, and wrong for those 3 s |
| **Ask each leaseholder, as `/v1/ranges` and `status` do** | Chosen |

## Fix

`RangeInfo::new` drops the leader and the load of a report that is not fresh, so no reader can show them. The console lists ranges by the call that `/v1/ranges` makes, and sums each node's leases and load from that list.
Its table puts ranges with no leader first, and its events tell of them. The banner and `status` name them.

`/v1/nodes` and `node list` went on counting a node's leases as the directory last heard of them, which was [bug 495](bug-495-nodes-count-dead-leases.md).

## Test

`a_range_that_lost_its_majority_is_explained_while_the_directory_is_well`.

## Cost

An overview takes one call for each range, and waits 0.8 s for those that have no leader. A page asks for 2,000 ranges a second at most, until there are over 10,000.
