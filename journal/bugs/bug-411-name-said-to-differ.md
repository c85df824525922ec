# Bug 411: a copy of a tenant's opening was told that the name differs

Found by: a tester who checked clients' records (a model). 05fafd51 had it.

## How it showed

A tenant opened an account with an id and a name. An unconfined token sent the same request, and its `id_conflict` said that the account's `name` differs.

## Cause

The same name in another namespace counted as another name.

## Fix

It now says which account has the name, as it does for another id in the span. It stays a conflict, since that token would not find the account by the name.

## Test

`tests/faults/access/tenants_opening_again.py`, which failed without the fix.

## Cost

None.
