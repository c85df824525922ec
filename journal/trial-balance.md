# The trial balance

**Decision.** Each range sums its rows by account, and packs the sums. The caller merges those columns of names, balances and tallies, one stretch of accounts at a time.

**Status.** In use.

**Prior art.** A merge join, with partial aggregation pushed down to the storage.

## The problem

An audit by prefix and business date read each account by itself, in four or more requests, one of them a scan. It took 20 s for 150,000 accounts with no transfers at all, and then timed out (bug 468).
There were no totals by class, but in SQL, where they took 20 to 55 s at a million transfers.

An account's name, its balance and its tallies lie in three different ranges. So no node has all that one class's total needs, and something must travel for each account.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A counter for each class, kept by every transfer | Every plain transfer would write more rows, and all would be hot. The depth would have to be fixed in advance |
| The class in the account's row | The same fixed depth, and old accounts would need a migration |
| Scan plain rows, and join them at the caller | An account has a tally for each of its days, and all of them would travel. A row also costs the caller a key and a head |
| Send each range of balances the classes of its accounts | As much travels as when the balances do, in requests that are large |
| Go through the index of names, which is sorted by class | Its accounts' numbers come in no order, so it needs a read for each, or a table of all of them in memory |
| **Sum by account beside the data, and merge** | |

The index of names does stay for a prefix that few names have, since a scan of sixty million accounts is no way to sum fifty. The totals of all accounts also stay as they were: each range sends one sum.

## Result

A million accounts take 0.63 s by class and date, against 0.25 s for the plain totals: see [the figures](../docs/measurements/trial-balance.md). At 100,000 every kind of audit takes the same 0.19 s, which is
probably the wait for the safe time. So the ratio of 3.5 between the two sizes says little of how it grows. Ten million accounts were not run.

## Limits

The merge runs on one thread of the caller. With a thousand nodes, that and not the ranges would bound it. The stretches are independent, so nodes could then merge them and send only classes.
