# Bug 334: `token` commands went to the lowest node, whatever `--address` said

Found by: a tester of membership (a model), on 05fafd51.

## How it showed

Just after node 1 was decommissioned, `token revoke` exited with 4, though it was given a sound node's address.

## Cause

The call went to the first node that had a report and took a connection, and to no other.

## Fix

It goes to the addresses that were given, in turn, and then to the other live nodes. It goes on after a failure to connect, or `unavailable`.
It stops at `outcome_unknown`, since a repeat of a creation cannot show the token again.

## Test

`token_commands_go_to_the_address_given_and_on_from_a_node_that_cannot_serve`, in `crates/tallydb/tests/ports/leavers.rs`, which failed without the fix.

## Cost

While the directory is down, a command takes one request's timeout for each address before it fails.
