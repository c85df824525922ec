# Bug 425: a revoked token still paid on the node that was asked

Found by: a tester of clients' records (a model).

## How it showed

A revocation whose deadline ended just after its commit succeeded. A transfer with that token then committed on the same node, in 14 of 14 tries with zones 40 ms apart.

## Cause

The node read the tokens again after the commit, and ignored a failure of that read.

## Fix

The node takes in the table that the revocation committed, unless its copy has a later revision. A repeated order gives the table that it read.
A background read that began before then cannot lower the revision. One that began later is trusted as before, so the node does not depend on revisions that only ever rise.

Dropping the token by name would let a repeated order shut out the next token of that name.

## Test

`tests/faults/access/revoked_at_deadline.py`, and `an_older_read_does_not_bring_a_revoked_token_back`.

## Cost

None. A revocation makes one read fewer.
