# Bug 301: endings of expired holds on a large pool stayed `outcome_unknown`

Found by: a tester of heavy loads (a model).

## How it showed

Most of 2,000 voids of expired holds, on an account with 100,000 holds, got no answer in 30 s. Many listings of such an account at once were all `unavailable`.

## Cause

To name a decline's reason, the gateway read the payer only to fix a timestamp. That read also worked out what was available, which rebuilt the account's whole index of holds. Each page of a listing rebuilds it too.

## Fix

`Client::account_exists` fixes the timestamp, and no more.

**Still open:** listings share no rebuild, so many at once still time out.

## Test

`tests/faults/ledger/late_voids.py`.

## Cost

None.
