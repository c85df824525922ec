# Bug 447: the manual's SQL for a business date gave another total than the API

Found by: a tester who used the ledger for a wallet network (a model).

## How it showed

The manual called `coalesce(effective_at, time)` the business date. Cast to a date in New York, `2026-01-01` fell in December, so the year ended at 1,000 where the API said 100.
JDBC and pgcli set the session's zone unasked.

## Cause

SQL had only instants, and an instant's day depends on the session. The API's days do not.

## Fix

`transfers`, `tagged_transfers` and `entries` have `business_date`, of the type `date`, from the same `Day::of` as the API.

An entry is a version of its account's row, which has no date. There were two places to get it from:

| | |
|---|---|
| The transfer's record | One look-up for each entry. A tenant may not read the record of a deposit from outside, so its totals would have been wrong |
| **The account's tallies, and the corrections of format 9** | Chosen. They are what the API sums, and they lie under the account. A page of entries needs two scans |

The scans are bounded by the page's accounts and timestamps (`crates/io/client/src/entry_days.rs`). Corrections are rows, which a scan cannot bound by time, so it skips from day to day by their keys.
Otherwise each page of a busy account would read all of that account's corrections.

## Tests

`totals_by_business_date_are_those_of_the_api_in_every_zone`, `a_tenants_entries_have_the_business_date_of_a_deposit_from_outside`, `every_interface_tells_the_same_of_random_writes`,
and for format 9 `a_tenants_audit_counts_an_old_date_on_its_day`.

## Cost

A query that uses `entries.business_date`, as `SELECT *` does, makes at least three more requests for each page, and needs the tallies' ranges to be up. Others make none.
