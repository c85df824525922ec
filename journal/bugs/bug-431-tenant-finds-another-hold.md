# Bug 431: a tenant's look-up by reference gave another hold

Found by: a tester of upgrades (a model). It came with the fix of [bug 263](bug-263-tenants-second-debit.md), so no release has it.

## How it showed

Release 0.1.0 placed two holds with one id and different payers. Both debited account 1001, and the first had a payer outside the span of a later tenant.
That tenant asked for the first by its reference, and got the second.

## Cause

`Client::indexed_hold` read the right record under the outside payer, dropped it, and looked the id up again under the tenant's account. There it belongs to the other write.

## Fix

It goes on with the record that it has. Lists by tag share the function. No other look-up goes from a record back to its id.

## Test

`tests/faults/upgrades/tenant_finds_another_hold.py`, which fails without the fix.

## Cost

None. It makes one read fewer.
