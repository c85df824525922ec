# Bug 377: a tenant's `feed --for-import` passed for a whole export

Found by: a tester of the operator's tools (a model). No release had it.

## How it showed

Both commands succeeded, and an account arrived with 0 of the 500 that had been deposited from outside.

## Cause

The flag refused a span that was named, but not that of a confined token.

## Fix

It is `forbidden` with a confined token.

## Test

`a_tenant_cannot_pass_its_feed_off_as_an_export`, which failed without the fix, and `tests/faults/imports/tenants_export_is_partial.py`.

## Cost

None.
