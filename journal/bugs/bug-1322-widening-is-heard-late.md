# Bug 1322: just after a widening, a reference paid twice

Found by: a tester of tenants (a model).

## How it showed

An unconfined token paid a reference from an account, and a tenant was then widened over that account. For about a second after the new token had been made, the old one paid the same reference through another node.

## Cause

A node learned of the wider span from its cache of the tokens, which it reads once a second.

## Fix

That of [bug 1321](bug-1321-revoked-span-binds-for-good.md), which has the cost too. Before a commit passes over a row that a wider span could have, it waits for a read of the tokens that began after it found the row. So it knows of every token whose order had been answered.

A commit that is under way while the token is made may still count as the earlier of the two. The condition on the list of namespaces stops it if the new token has found the row meanwhile, unless a revoked token had put that span on the list already.

## Test

`a_wider_span_binds_its_tenant_as_soon_as_its_token_is_made`, in the tests of the ports. `tests/faults/access/widening_is_heard_late.py` is the case that showed it.
