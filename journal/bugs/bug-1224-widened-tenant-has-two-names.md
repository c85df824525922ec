# Bug 1224: while a tenant was widened, its old token gave a name that the wider span had

Found by: a tester of clients, SQL and tenants (a model).

## How it showed

A span grew from 100-149 to 100-199, where an unconfined token had named account 170 `fees`. The new token paid `fees`, and the old one then opened it. From then on the new token paid 170 through the node that remembered the name, and the second account through the others.

## Cause

A tenant's commit judged an unconfined caller's name or reference by the span of its own token. The tenant's row then hid the other.

## Fix

It judges by the widest span on the list of namespaces ([bug 1321](bug-1321-revoked-span-binds-for-good.md) changed that to the widest that has a token). If it passes over a row as a stranger's, it commits on the condition that the list is unchanged. Most commits meet no such row, and do not touch the list.

That alone leaves a race: a new token can look a name up before any gateway has listed its span. So a look-up that finds something first has its span listed, and then reads again.

The old token's opening is an `id_conflict`, also if the new token gave the name. That used to be tried again until it ended as `overloaded`.

## Test

`a_token_with_a_shorter_span_cannot_give_what_its_tenants_wider_span_has`, in the tests of the ports. The race is `a_name_that_a_wider_token_has_found_is_taken_for_a_gateway_that_knows_only_the_shorter`, in the simulator's.
`tests/faults/access/widened_tenant_has_two_names.py` is the case that showed it.

## Cost

A gateway's first look-up for a span reads the list. If the span is not on it yet, and the books take no writes but are not sealed, that look-up fails.

A name that both the tenant and the added accounts had before the widening stays with both. The tenant's own wins, on every node.
