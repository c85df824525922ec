# Bug 894: `backup --final` sealed the fence, and could never finish, through published ports

Found by: a tester of backups (a model), on real processes.

## How it showed

The nodes' advertised addresses led nowhere from the command's machine. Plain backups worked. `--final` sealed the fence, and then failed on every try, blaming the directory. A standby could not be followed or promoted from there either.

## Cause

Calls of the `Backups` service went only to advertised addresses, and every failure of one became "no answer".

## Fix

A call that any node can answer goes through the client's `AnyNode`, which tries the given addresses beside the advertised ones, and needs no directory to find them. The client's table of nodes would not have done: it has a working address for one node only, and none behind a load balancer.
Before each call the node is asked who it is, so an address that now leads to another cluster is passed over. A refused token or release is returned as such, and is no outage. Tasks still go to advertised addresses, and else to the command.

## Cost

One more round trip for each such call, to the given addresses and up to eight others at once. `--final` waits 20 s for the tokens before it gives up.

## Test

`tests/faults/backups/final_through_published_ports.py`, and `a_switch_works_where_the_advertised_addresses_lead_nowhere` in `crates/tallydb/tests/ports/backup/places.rs`.
