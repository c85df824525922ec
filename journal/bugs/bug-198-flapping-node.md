# Bug 198: leases went straight back to a node that kept failing

Found by: failures under load on real nodes, at 3,000 transfers/s on 1053b3a0.

## How it showed

While one node was cut off for 1 s in every 5, the commit p99 was 522 ms. Each cut stalled commits again.

## Cause

Placement had no memory. A node that has just lost its leases looks like the best place for more.

## Fix

A second outage soon after the first makes a node slow. It then gets no lease for a minute, which doubles with each relapse. [slow-nodes.md](../slow-nodes.md) has the design, the options and the figures.

## Test

`a_node_that_keeps_being_cut_off_gets_no_leases_back`.

## Cost

The other nodes carry its leases meanwhile.
