# Bug 401: sweeps in opposite directions aborted each other

Found by: the simulator (seed 62004277 with `--archive --indexes --cards`, on a commit that never landed).

## How it showed

In a healthy cluster, four sweeps from one account to another met one the other way. For four seconds 2 of some 80 attempts committed, and each call was `overloaded` again and again. No answer was wrong.

## Cause

Each sweep has its payer to itself, and then credits the other account. The older of two aborts, and the younger waits, and should win.
But when that row had drained, the next sweeps in its queue went ahead of the waiting credit, as writes that need a row to themselves may. The credit was then behind a younger attempt, so it had to abort too.

## Fix

Such a write passes no older credit whose attempt has intents.

In the simulator, with 10 ms between nodes, on four world seeds each:

| Clients each way | Sweeps by each | Refused before | After | Seconds before | After |
|---|---|---|---|---|---|
| 2 | 1 | 0 | 0 | 1.2 | 0.25 |
| 4 | 1 | 7 of 8 | 0 | 1.3 | 0.45 |
| 2 | 10 | 6 to 8 of 40 | 2 | 12 to 17 | 2.2 |
| 4 | 10 | 79 of 80 | 4 | 13 | 4.2 |

## Test

`sweeps_in_opposite_directions_do_not_abort_each_other_for_ever`, in `crates/testing/sim/tests/sweep_queues.rs`, which failed without the fix.
On three real nodes 20 ms apart, `tests/faults/ledger/opposite_sweeps.py` had 20 of 80 sweeps commit before, and 38 on 05fafd51. With the fix all did, in three runs.

## Cost

A freeze or a sweep can wait for one more drain of its row, behind an older credit of a sweep or of a wide transfer.
Under a lasting load both ways, an unlucky sweep could still be `overloaded`, until [bug 415](bug-415-chain-of-sweeps.md) was fixed. With four clients against one, that was 1 to 4 of 50, where it had been 1.
