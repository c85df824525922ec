# Payrolls in doubt stopped every write on a node

## How it showed

A range with 32 payrolls that waited for a range that was down changed its tenure. Its node then refused writes in all its ranges,
for as long as the outage lasted.

## Cause

Recoveries and claims counted towards the node's limit on open commits, and they last as long as another range is down.

## Fix

They weigh nothing. Their own range's limit on locks bounds them. Callers that wait for them still count, until they are told to
ask again.

## Test

`recoveries_and_claims_do_not_count_as_open_commits`.

## Cost

None.

## Attempts to break it

The fix was read, and no hole was found. No attack was run on it.
