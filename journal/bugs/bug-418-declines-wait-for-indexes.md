# Bug 418: declines and sweeps ran out of time in the line for indexes

Found by: the fixer of [bug 409](bug-409-pools-wait-too-long.md) (a model), as what that fix left. No release had it.

## How it showed

A node of 256 MiB led 32 pools of 50,000 holds, and holds kept expiring on each. Of 212 declines and sweeps in 40 s, 177 were `unavailable` or `outcome_unknown`, on a debug build and a crowded machine.

## Cause

After an expiry, a decline or a sweep needs the exact sum of a pool's holds, and so it needed the whole index. A decline writes nothing to the row, so the next one rebuilt the index again, and evicted another.
The line for room could outlast a deadline, and a retry found nothing of the work that had been done.

## Fix

An index that must leave memory leaves a *schedule of lapses* behind: the exact count and sum, and the next expiries with what each frees (`crates/core/types/src/reservation/lapses.rs`). It lists one for every 64 holds, and at least eight.
Every later write updates it, and declines and sweeps go by it until its expiries have all passed. So a pool is rebuilt once for a 64th of its holds that end, and no longer once for each decline.

A release must say what was left of its hold, or the schedule is dropped. A search tells that. So that a release which an index has admitted can tell it too, the index's answer is now kept as a search's is.

## What else was weighed

| | |
|---|---|
| Add the sum up from the history, with no index | It must remember each hold that was released in those versions, which can be all of them. And each decline would still read them all |
| Store the schedule in the row's summary | A new leaseholder would have it too. But it changes a stored type, and makes every version larger |
| Move the line on between heartbeats | It is the rebuilds that take the time |

## Test

`every_decline_is_answered_however_many_pools_lack_their_indexes` and `tests/faults/growth/declines_on_many_pools.py` both failed without the fix. That case now got 4,829 answers, all right, and the node peaked at 229 MiB, where it had at 282.
`every_sweep_is_answered_however_many_pools_lack_their_indexes` and `schedules_of_lapses_agree_with_a_plain_list` guard the amounts.
`pools_whose_indexes_do_not_fit_together_take_turns` no longer rebuilt any index, so it now has more expiries than a schedule lists.

## Cost

By its types' sizes, a schedule takes about a byte for each hold, and half a kilobyte at least. That is outside the indexes' budget, and goes after two idle minutes.
A capture or a void on a pool with its index in memory makes one more entry in a small map, which was not timed.

A new leaseholder has no schedules, so its first decline on each pool waits for one rebuild, and those still take turns. A rebuild that ends too late for its write now serves the retry.

**Changelog:** none, since no release had it.
