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

### Books of 0.1.0

Format 9 stored no pointers, and their backfill has later timestamps, which no scan of the capture's own time meets. So such a capture that 0.1.0 made, before there were tenants, was still only in look-ups. Its id also stayed free under the tenant's account.
Following the late pointers was rejected: whether the feed had the capture would depend on where its windows ended. Scanning the outsiders' records, or all later pointers, for each window would read other tenants' history, or the same pointers, over and over. None of these was built.

The [migration](../one-migration.md) now gives such a capture its pointers, and a row under each account that its hold debits and that it takes nothing from (`ledger/src/backfill/captures.rs`).
A tenant's scan of that time waits for the migration, and merges those rows in. The rows are keyed by account and then by age, and a scan lists each where a version of the account would lie.
So a page can end among them, and a window of the feed skips the rows of other times. A key by id would have each window read all rows again.
A capture of format 10 can lie within the migration's bound too. It gets no row, since the answer to its pointer's write shows that it has had that pointer all along.

## Test

`a_tenants_scans_have_each_capture_of_a_hold_that_debits_it`, and `tests/faults/access/tenant_capture_index.py`. For 0.1.0, `a_tenants_scans_have_each_old_capture_once` and `a_tenants_scan_of_many_old_captures_goes_in_pages`, in `crates/io/client/tests/client/backfill/gate.rs`.
The cases are `tenants_old_capture.py`, which was an expected failure, and `migration_gate.py`, in `tests/faults/upgrades`.

## Cost

A scan looks a shared payment up once more, if its pointer and its version are on different pages. In books that have old captures, each page of a scan of their time also reads that index. Neither was measured.
