# Bug 409: voids run out of time if many pools' indexes do not fit

Found by: a tester of the fixes (a model). No release had it. It is open.

## How it showed

A node of 256 MiB led sixteen pools of 80,000 holds, which is four times what it can index. One client for each got about nine voids a second between them, and up to 21 of 180 were `unavailable` or `outcome_unknown`.
05fafd51 answered 4,050 and failed 6, but took 353 MiB.

## Cause

Since the fix of [bug 385](bug-385-indexes-of-holds.md), nearly each void rebuilds one index and evicts another. The line for room can be longer than a request's deadline.

## What was weighed

None of these was built.

| | |
|---|---|
| Undo that fix | The old bug was worse. Memory had no bound, and a node that is killed for it hands the same pools to the next |
| Longer turns | More voids for each rebuild, but a longer line |
| A denser index | It would fit perhaps twice as many |
| A void that needs no index | This would end it. The hold's own records say what is left of it, but the row would have to trust the transaction's quote of them |

## Test

`known_issue_409_every_void_is_answered_however_many_pools_wait_for_their_indexes`, which is expected to fail.
