# Bug 419: a tenant's feed and scans lack a capture that its look-ups show

Found by: a tester of the libraries and SQL (a model).

## How it showed

A hold debited the house's account 3 and a tenant's 1001, and paid the tenant's 1002. A capture that was not final moved money only from 3 to 1002. The tenant saw it in a look-up, in the hold's `captures`, in the list by tag and in `tagged_transfers` with a filter on the tag. It was missing from `tagged_transfers` with no filter, from `transfers` and from the feed. No balance was wrong.

All seven agree if the capture takes from the tenant too, or if the house's account is 3000.

## Cause

Scans find a tenant's excerpts by the versions that debit its accounts (`Tenant::outside_causes`). Look-ups use `Tenant::excerpt`, which asks only whether the hold debits the tenant. This is a sibling of [bug 263](bug-263-tenants-second-debit.md).

## Fix

The rule is that of the look-ups: a tenant has every step of a hold that debits it. `excerpt::listed_at` gives each excerpt its one place in a scan.
A capture that is not final has an id, which it claims under each account that its hold debits. If it takes nothing from the tenant, it is listed at the first of those pointers, which the scan has read anyway.
That also finds a capture that has no leg in the span at all, and so writes none of the tenant's rows.

| Weighed | Why not |
|---|---|
| Hide such a capture in look-ups too | The hold's `captured` would lack what the tenant was paid |
| Follow the versions that credit the tenant too | Each scan would look up every deposit, also for tenants that share no payment. It misses a capture with no leg in the span |
| Have a capture write every row that its hold debits | It changes the operations that stored records stand for, and finds no stored capture |

**It stays open for books of 0.1.0.** Format 9 stored no pointers, and their backfill has later timestamps, which no scan of the capture's own time meets. So such a capture that 0.1.0 made, before there were tenants, is still only in look-ups.
Following the late pointers was rejected: whether the feed had the capture would depend on where its windows ended. Scanning the outsiders' records, or all later pointers, for each window would read other tenants' history, or the same pointers, over and over. None of these was built.

## Test

`a_tenants_scans_have_each_capture_of_a_hold_that_debits_it`, and `tests/faults/access/tenant_capture_index.py`. For 0.1.0, `tests/faults/upgrades/tenants_old_capture.py` is expected to fail.

## Cost

A scan looks a shared payment up once more, if its pointer and its version are on different pages. This was not measured.
