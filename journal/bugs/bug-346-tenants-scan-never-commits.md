# Bug 346: a tenant's transaction that scanned beyond its prefix could never commit

Found by: a tester of the Rust client and general transactions (a model). 05fafd51 had it.

## How it showed

A scan of all keys was served, and gave the tenant's own. A commit that listed the `scanned` range was `forbidden`.

## Cause

The scan was narrowed to the tenant's prefix, and the commit's range was not.

## Fix

`Scan` narrows the `scanned` that it returns, and the Rust client narrows what a transaction has scanned (`Client::visible_part`). A change to another's keys is then no conflict, and so shows nothing.
At first the gateway narrowed the commit's ranges instead, which made one request two transactions ([bug 424](bug-424-commit-under-two-tokens.md)).

## Test

`a_scan_beyond_a_tenants_keys_commits_unless_its_own_have_changed`, whose gateway's part was run without the fix and failed, and `tests/faults/access/tenants_scan_never_commits.py`.

## Cost

None.
