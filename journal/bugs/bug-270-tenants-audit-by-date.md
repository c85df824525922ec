# Bug 270: a tenant's audit by business date was wrong on books of 0.1.0

Found by: a tester of roles and tenants (a model).

## How it showed

Release 0.1.0 booked a deposit of 700, dated ten days back. After the upgrade, the tenant's audit through five days back said 0, while its balances said 700.

## Cause

The audit left out the corrections of format 9, since each transfer's sum to zero. They do so only over the whole ledger.

## Fix

A tenant's audit waits for the backfill, and adds the corrections of its span (`client/src/dates.rs`).

## Test

`a_tenants_audit_counts_an_old_date_on_its_day`, in `crates/tallydb/tests/fixtures/cards.rs`.

## Cost

A tenant's audit by date takes one more read and one more scan, and a read of each account that has a correction. Like its balances by date, it is `unavailable` until the scan after an upgrade has ended.
