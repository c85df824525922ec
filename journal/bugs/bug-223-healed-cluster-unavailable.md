# Bug 223: contention was reported as `unavailable`

Found by: a sweep of 38,500 new seeds on commit c3dd6f2b, of which 5,000 had faults of stores and 4,500 an archive. It was the only failure.

## How it showed

On that commit, `tally-sim --seed 22036956 --stores` ends with "a healed cluster answers: Unavailable", twelve seconds after its last fault. The closing of the books was sending
again whatever had no outcome, 16 at a time. The run has four accounts with little money, many atomic batches, and 10 ms between nodes.

## Cause

The first guess was wrong: that splits, which were still going on, had used up the deadline. The trace of every message shows that no split touched the request that failed.

It was an atomic batch over all four accounts, with five claims. Its rivals needed the same money, so its attempts aborted rather than wait. A coordinator gives such a wide transaction only
a few attempts, and then answered `Unavailable`, to make the router pause. That happened to seven copies in a row, over 4.5 s.

[Promise 5](../../docs/promises.md) allows such a transfer to be refused, but as `overloaded`. The coordinator says that only after 1.2 s on one copy, and no copy lasted so long. So the client
was told of an outage that did not exist, and not to slow down. Each rejection also made the router probe a leaseholder that was well, and avoid a relay that was.

## Fix

The rejection is now `Contended`. The router pauses and tries again as before, and at the deadline says `overloaded`. Doubt about an earlier copy still makes that `outcome_unknown`.

That alone left the scenario failing on 5 world seeds of 17. A retry queues at the row that turned it away, and may time out there. The coordinator now calls that contention too, if the id has met a rival.

## Tried and rejected

These were weighed, and not built.

- *Have the row say `Overloaded`* when a queued write times out. A write can also wait that long through a failover, and would then fail where it is now tried again.
- *Fail after 1.2 s, counted by the router.* In that very run, several batches got their outcome only later than that.

## Test

`a_batch_that_meets_contention_until_its_deadline_is_overloaded` failed on 12 world seeds of 17, and passes on 25 of 25. Of its 100 batches, 1 to 9 got an outcome before, and 3 to 12 now.
So the fix mends the answer and not [the contention](../convoys.md).

The seed was run again on its own commit, with a closing that repeats after any passing error. It met one `outcome_unknown` too, as in [bug 94](bug-94-flood-in-doubt.md), and its history was right.

## Cost

A commit that meets a rival, and then a range with no majority, is `overloaded` and not `unavailable`. Both mean that nothing happened. `tallydb_overloads_total` does not count these refusals, since the router decides them.

## Attempts on the contention

Three small changes to the coordinator's policy were tried later, as switches that were not kept. These are the batches of that scenario that got an outcome, of 100, on three world seeds:

| Policy | Outcomes |
|---|---|
| As it is | 6, 9, 11 |
| 1. Claims do not count against the attempts allowed | 6, 9, 10 |
| 2. The lower of two contended rows always stays first | 8, 9, 9 |
| 3. Every retry begins with its lowest row | 2, 6, 14 |
| 1 and 2 | 8, 9, 10 |
| 1 and 3 | 5, 13, 24 |

None cures it. A batch may wait at only one row, so it must find the three others free at once, and any rival's first attempt can spoil that. A cure would take scarce rows one by one, and wait while it holds them.
That is the convoy which [the design](../convoys.md) avoids, and it can deadlock with a closed queue. The other batches are refused as `overloaded`, which promise 5 allows for this very load.
