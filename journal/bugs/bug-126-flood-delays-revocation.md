# Bug 126: a flood at a gateway delayed revocations on that node

Found by: an attempt to break the fix of bug 88.

## How it showed

An auditor kept the gateway of a node of 256 MiB full, with reads that wait for their moment. Tokens that were revoked through another node went on working there
for up to 5.2 s, where about a second is promised.

## Cause

The node read the table of tokens through the same gateway, which refused that read as it did any other. The fix of [bug 88](bug-88-flood-memory.md) had made a small node's gateway
eight times easier to fill.

## Fix

The table is read through the change feed's gateway, which has no limit (`crates/io/server/src/server.rs`).

## Test

`tests/faults/crowded_revocation.py`. Its slowest revocation took 4.3 and 5.2 s without the fix, and 1.5 s at most with it, with the time that its own busy client takes.
It rests on the machine's speed, so it is not part of `make test`.
`a_revocation_reaches_a_node_whose_gateway_is_full` is, and rests on no timing: scans of a range that is shut keep the gateway full for ten minutes.

## Cost

Every secure node keeps a second connection to the directory's leaseholder. A request to revoke still goes through the gateway of the node that is asked, and can be `overloaded` there.

## Attempts to break it

Routing clients kept the admission queues of all three nodes full of reads, so that each refused 30 million. Ten revocations took 1.4 s at most.

`a_revocation_reaches_a_node_whose_gateway_is_full` passed 20 times of 20 on a machine with three times as much work as cores, in about 3 s each. With the table read through the common gateway it fails.
