# Bug 419: a tenant's feed and scans lack a capture that its look-ups show

Found by: a tester of the libraries and SQL (a model).

## How it showed

A hold debited the house's account 3 and a tenant's 1001, and paid the tenant's 1002. A capture that was not final moved money only from 3 to 1002. The tenant saw it in a look-up, in the hold's `captures`, in the list by tag and in `tagged_transfers` with a filter on the tag. It was missing from `tagged_transfers` with no filter, from `transfers` and from the feed. No balance was wrong.

All seven agree if the capture takes from the tenant too, or if the house's account is 3000.

## Cause

By reading: scans find a tenant's excerpts by the versions that debit its accounts (`Tenant::outside_causes`). Look-ups use `Tenant::excerpt`, which asks only whether the hold debits the tenant. This is a sibling of [bug 263](bug-263-tenants-second-debit.md).

## Fix

Open. No fix has been tried, for lack of time. Scans and look-ups need one rule.

## Test

`tests/faults/access/tenant_capture_index.py`, expected to fail.
