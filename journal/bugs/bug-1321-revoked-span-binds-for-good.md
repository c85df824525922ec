# Bug 1321: a token that was made too wide, and revoked, bound its tenant for good

Found by: a tester of tenants (a model). The fix of bug 1224 caused it, and no release had it.

## How it showed

A token was made for 100-1999 by mistake, and revoked unused. The tenant of 100-199 then paid with a reference that the platform had used on account 900. That was `reference_taken`, while its look-up found nothing. Its opening of a name was an `id_conflict` that named account 901.

## Cause

A tenant's commit judged an unconfined caller's name or reference by the widest span on the list of namespaces, and that list never shrinks.

## Fix

It judges by the widest span among the tenant's tokens that are neither revoked nor expired. It reads the table of tokens anew for that, but only if it meets a row that lies beyond the end of its own span. The node's cache would not do: a decline is stored for good, and the cache can lack a revocation or a new token (bug 1322).

A narrowed tenant can now give a name that it once found on an account that it has lost. So a node forgets its cached names whenever the tokens change. Otherwise it would pay the old account if the tenant were widened again.

## Test

`a_span_whose_tokens_are_revoked_binds_its_tenant_no_longer`, in the tests of the ports. `tests/faults/access/revoked_span_declines.py` is the case that showed it.

## Cost

A tenant's commit whose text an unconfined caller has used on a higher account waits for a read of the tokens. A node begins one at most every 50 ms. The commit is `unavailable` while the directory is.

The list still binds unconfined callers by the mistaken span, as it did before bug 1224: they cannot use the tenant's references or names on those accounts.
