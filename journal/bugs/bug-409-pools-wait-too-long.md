# Bug 409: voids ran out of time if many pools' indexes did not fit

Found by: a tester of the fixes (a model). No release had it.

## How it showed

A node of 256 MiB led sixteen pools of 80,000 holds, which is four times what it can index. One client for each got about nine voids a second between them, and up to 21 of 180 were `unavailable` or `outcome_unknown`.
05fafd51 answered 4,050 and failed 6, but took 353 MiB.

## Cause

Since the fix of [bug 385](bug-385-indexes-of-holds.md), nearly each void rebuilt one index and evicted another. The line for room could be longer than a request's deadline.

## Fix

A void, a capture or an adjustment needs to know only what is left of its own hold. So a row with no room *searches* its history: it reads the versions that a rebuild would, from the newest, but keeps only the notes of the holds that writes
have named, and stops once it has met them all (`crates/core/types/src/reservation/rebuild.rs`). That waits in no line. A rebuild that loses its room goes on as a search.

No hold can be released twice, for the same reasons as with an index. The answer comes from the row's own history, every later write updates it, and a hold has one undecided release at a time.
The answer is kept for ten seconds, so a retry finds it however slow the search was. A release that knows what was left also keeps the row's summary exact.

## What else was weighed

| | |
|---|---|
| Undo that fix | The old bug was worse. Memory had no bound, and a node that is killed for it hands the same pools to the next |
| Longer turns | More voids for each rebuild, but a longer line |
| A denser index | It would fit perhaps twice as many |
| Have the transaction quote the hold's own records | It needs no search. But routing clients build their own transactions, so a false quote could release a hold twice |

## Test

`every_void_is_answered_however_many_pools_lack_their_indexes` and `tests/faults/growth/voids_on_many_pools.py`. Both failed without the fix. On debug builds and a crowded machine, that case made 234 voids and about half failed.
With the fix it made 3,318, and none failed. `searches_agree_with_a_plain_list` and `each_hold_ends_once_on_pools_with_no_room_for_their_indexes` guard the money.

## Cost

Beyond the budget, a search for an old hold reads about one version for each hold of its pool. One search serves all the writes that wait on that row.
A decline or a sweep after an expiry needs the exact sum, and so still waited for the whole index: see [bug 418](bug-418-declines-wait-for-indexes.md).

**Changelog:** none, since no release had it.
