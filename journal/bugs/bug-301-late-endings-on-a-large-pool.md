# Bug 301: endings of expired holds on a large pool stayed `outcome_unknown`

Found by: a tester of heavy loads (a model).

## How it showed

Most of 2,000 voids of expired holds, on an account with 100,000 holds, got no answer in 30 s. Many listings of such an account at once were all `unavailable`.

## Cause

To name a decline's reason, the gateway read the payer only to fix a timestamp. That read also worked out what was available, which rebuilt the account's whole index of holds. Each page of a listing rebuilds it too.

## Fix

`Client::account_exists` fixes the timestamp, and no more.

The readers of one account with over 500 holds now share one index in their gateway (`crates/io/client/src/reservations/shared.rs`). Sharing by version would not have done, since on a busy pool each listing sees another.
So the index follows the account's history, and a listing may be answered as of a later strong read than its own. Readers of the past share an index if they saw the same version. A reader that runs out of time leaves its pages to the next.

Sixteen rebuilds at once had also taken a node of 256 MiB to 323. The indexes now share a budget of bytes that follows `memory_mib`, and one that finds no room within a second is `overloaded`.

An index lasted only while it had readers, which was [bug 403](bug-403-paging-through-a-pool.md).

## Test

`tests/faults/ledger/late_voids.py` and `crates/io/client/tests/client/many_holds.rs`. `summaries_and_rebuilt_indexes_agree_with_a_plain_list` checks an index that follows its row, through ties too.

## Cost

A small node reads fewer large pools at once, and refuses the others.
