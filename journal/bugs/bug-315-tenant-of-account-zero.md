# Bug 315: the tenant whose span has account 0 read who closed each period

Found by: a tester of roles and tenants (a model).

## How it showed

An auditor of `0-999` had every `close_period` in its action log, with the caller's name and address.

## Cause

A closing's record and its entry in the log lie under account 0, so that the feed has them.

## Fix

A gateway takes them out of a tenant's scans (`client/src/confinement.rs`). To refuse spans that begin at 0 would have broken the tokens that exist.

## Test

`the_tenant_that_has_account_zero_is_not_shown_the_closings_of_periods`, in `crates/tallydb/tests/ports/tenants.rs`.

## Cost

That tenant's feed no longer has `period_closed`, as no other tenant's did. `GET /v1/periods` tells any tenant what is closed.
