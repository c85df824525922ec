# Bug 346: a tenant's transaction that scanned beyond its prefix could never commit

Found by: a tester of the Rust client and general transactions (a model). 05fafd51 had it.

## How it showed

A scan of all keys was served, and gave the tenant's own. A commit that listed the `scanned` range was `forbidden`.

## Cause

The scan was narrowed to the tenant's prefix, and the commit's range was not.

## Fix

The gateway and the Rust client narrow a commit's ranges in the same way (`Client::visible_part`). A change to another's keys is then no conflict, and so shows nothing.

## Test

`a_scan_beyond_a_tenants_keys_commits_unless_its_own_have_changed`, whose gateway's part was run without the fix and failed, and `tests/faults/access/tenants_scan_never_commits.py`.

## Cost

None.
