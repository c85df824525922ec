# Bug 196: a little packet loss at one node slowed the whole cluster tenfold

Found by: failures under load on real nodes, at 3,000 transfers/s on 1053b3a0.

## How it showed

With 2% of one node's packets lost, the commit p99 went from 18 ms to 202. With 20%, requests failed. `status` passed.

## Cause

A link is one TCP connection, and Linux waits at least 200 ms to resend a lost tail. The node kept its leases, since only silence counted as a broken link.

## Fix

Our sockets resend after 5 ms. A node whose links still stall loses its leases. [slow-nodes.md](../slow-nodes.md) has the design, the options and the figures.

## Test

`a_node_whose_links_stall_in_turn_loses_its_leases`.

## Cost

The other nodes carry its leases meanwhile.
