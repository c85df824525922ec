# Bug 380: in Java, a tenant could not follow its own feed

Found by: a tester who checked a record of requests (a model). 05fafd51 had it.

## How it showed

`FeedQuery.after(...)` was `forbidden` with a confined token.

## Cause

Java always sent a span, by default that of all accounts.

## Fix

It leaves that span out, as the other libraries do.

## Test

`tests/faults/clients/java_tenant_feed.py`, which failed without the fix.

## Cost

None.
