# Bug 393: a command with the wrong `--ca` was told to try again

Found by: a review of the fix of [bug 335](bug-335-exit-codes.md) (a model).

## How it showed

With another authority's certificate, a command said `no node answered` and exited with 4, "try again". A script that follows the exit codes would try for ever. A `--ca` that could not be read gave 1.

## Cause

Every failure to connect but a refused token counted as an outage.

## Fix

These now exit with 2, "the command or its input is wrong", and say which it is:

- the file cannot be read, or is malformed;
- the node's certificate is from another authority, or for another host;
- the port answers in the clear.

One such node is enough if no other can be reached, since a second address may simply be down. A certificate that has expired still gives 4, because its renewal mends that.

## Test

`a_command_with_the_wrong_authority_is_not_told_to_try_again` failed without the fix.

## Cost

If every node is down, and another cluster answers at one of the addresses, the code is 2 where 4 would be right.
