# Bug 197: a node that was short of CPU kept its leases, and nothing named it

Found by: failures under load on real nodes, at 3,000 transfers/s on 1053b3a0.

## How it showed

While one node ran for 30 ms in each 100, the commit p99 was 85 ms in place of 18. At 10 ms in each 100, requests failed.

## Cause

A node judged itself, and only by its disk and its clock.

## Fix

Its peers time it, and the directory moves its leases. [slow-nodes.md](../slow-nodes.md) has the design, the options and the figures.

## Test

`a_node_that_is_short_of_cpu_loses_its_leases`.

## Cost

The other nodes carry its leases meanwhile.
