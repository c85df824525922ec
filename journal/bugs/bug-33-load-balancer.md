# Bug 33: the Rust client took a load balancer for one node

Found by: the audit of 4ba760e.

## How it showed

Through a load balancer, the command line failed on a healthy cluster, and `range verify` gave a
checksum for a node that was frozen.

## Cause

The client filed the address that it was given under the node that first answered there, and never
checked who answered a later connection.

## Fix

A session's answer names its node, in the header `tallydb-node`. If that is another, the client sends
nothing, stops preferring that address, and connects to the one that the node advertises. It does not
check which cluster the node belongs to.

## Test

`a_load_balancers_address_is_not_taken_for_the_node_that_first_answered_there`, in
`crates/io/client/tests/client/streams.rs`.

## Cost

One header, and two more connections for a client behind a load balancer. Such a client must still be
able to reach every node.

## Attempts to break it

A balancer that chose a node at random for each connection stood before five real nodes. `status`, `balance`, `audit`, `range split` and
`range verify` each passed eight times of eight, and `node drain` reached the right node. With a node frozen, `status` and `range verify` failed, as they should.
If the balancer sends the first connection to a dead node, the command exits with 4, and can be run again.
