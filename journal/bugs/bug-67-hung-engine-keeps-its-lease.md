# Bug 67: a leaseholder whose engine hung kept its lease

Found by: the audit of 4ba760e.

## How it showed

One node's reads of its engine hung, while its log still synced. Its range took no payment for 75 s. The node was ready, and
`tallydb status` succeeded. The same happened when its writes hung.

## Cause

A node judged its disk only by the log's syncs. A commit that waits for a row logs nothing, so no range looked stalled either.

## Fix

`crates/core/node/src/health/engine_watch.rs` watches the oldest look-up and the oldest unwritten batch. After four to five seconds the node is
unfit, and so transfers its leases. It is not ready, and `tallydb status` names it. A historical read has half a minute. It still votes and renews others' leases, since its log
works, and it keeps its own if no other node is fit. So a fault that hits every node does not stop what could go on.

## Test

`a_leaseholder_whose_reads_hang_transfers_its_lease` and `a_leaseholder_whose_writes_hang_transfers_its_lease`.

## Cost

One more field in a node's report. A node that is so overloaded that a look-up or a write waits for five seconds is not ready meanwhile.

## Attempts to break it

Five unoptimised nodes with 256 MiB each took 59,000 transfers and 275,000 reads a second for 25 s, on a machine with more than twice as much work as cores.
No node became unfit or unready, and `tallydb status` succeeded 63 times of 63. A slow disk under such a load was not tried.
