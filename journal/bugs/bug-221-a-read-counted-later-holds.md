# Bug 221: a read that passed a stalled credit counted later holds

Found by: reading where [revocable votes](../merchants-reads.md) meet [the index of holds](../many-holds.md). It was never released.

## How it showed

An account has more than 16 holds, and one has expired since it was last written. A strong read waits behind the credits of a stalled node, and a hold of 500 commits above the read's timestamp.
The row revokes those credits' votes. The read then gave 480 as `available`, where 980 was right. The balance was right, and nothing wrong was stored.

## Cause

The reads left the timeline, then the votes were revoked, and only then were the reads answered. A revocation lets later intents settle, and the reads were no longer there to stop that.
Each read had its own copy of the row, but used the row's one index, which had moved on.

## Fix

The answers are worked out before anything is revoked. They still wait for the revocation's log entry.

## Test

`a_read_does_not_count_a_later_hold_that_its_revocation_lets_settle`, which fails without the fix.
