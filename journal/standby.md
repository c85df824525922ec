# A standby is a restore that has not ended

**Decision.** A shut range holds a *stage*: how far the books are checked, how far they are sealed, and which moment is being loaded. A restore is a series of stages. A standby goes on adding to the series, and a promotion ends it.
Sealed history goes to the archive by the usual protocol, while the range is still shut.

**Status.** In use. [The operators' page](../docs/operators/standby.md) is the guide. It closes [bug 453](bugs/bug-453-restore-unarchives.md). The options that were not built were weighed on paper only.

**Prior art.** PostgreSQL's warm standby by log shipping, and its `promote`. Fencing tokens, as in Chubby's sequencers.

## The problem

At the 55 MB/s that [25 nodes restored](backup-by-nodes.md#measured), 3 TB take 15 hours. The new cluster needed room for all archived history, and the applications' tokens did not work in it.

## Where the progress is

| Option | |
|---|---|
| In a file beside the follower | The follower's machine becomes part of the database, and a promotion from elsewhere knows nothing |
| In a row of the directory | Its versions are kept for good: 17,000 a day, in a range that never splits. The ranges would still need a number by which to refuse late items |
| **In each range's contents** | The first range decides between rivals, as it did already. Only the place's URL is in the directory |

Each stage has a number, and a range takes only a higher one. A command proposes the number that it read plus one, so the first range's log makes that a compare-and-swap.
A promotion's stage has another purpose, from which none of a follower's can follow, and items are taken only for the very stage that they name. So nothing needs to find or stop the follower.

A change of contents used to close the range's tenure. With two stages for each layer, no upload to the archive that takes over 5 s would ever have been logged. So one stage follows another within the tenure,
and items wait while such a step is in the log but not applied.

## Does this layer go on from what the standby has?

Following the manifests' `base` would fail whenever the operator deletes old folders, or the source's layers move to a new full backup. But the checksum is a sum. The stage keeps the sum up to its checked moment,
and any chain will do whose newer items, added to that, give the newest manifest's sum. That one test covers sibling layers, full backups, forks and other books. The cluster then sums only what is newer than that moment,
so a layer costs what it holds, and so does a promotion.

## Users' keys

They lose their old versions, so a layer that comes after more than `retention` has no trace of a deleted key.

| Option | |
|---|---|
| Load them all with each layer, or only at the promotion | The lag, or the promotion, would grow with the keys |
| Compare the standby's keys with the backup's, and write the missing deletions | A shut range would have to serve scans, and the command merge two large lists |
| **Load the changes if the layers have them all, and otherwise drop the keys and load them afresh** | The stage names the reload, so a restart neither drops them twice nor takes half of them for all |

One wrong turn was seen while reading the code over. A reload that was begun from a full backup could be resumed from newer layers that hold only changes. It would have taken those for all the keys, and the checksum would have agreed.
An unfinished reload now reads back to a whole copy.

## A restore that fits

| Option | |
|---|---|
| Inherit the source's files, as [a recovery does](archive-inheritance.md) | A recovery's engines already have each row's head and the index of ids. Here every replica would need a new way to build both from files, and to hand a half-built state on in snapshots. It does nothing for a self-contained backup, and the two clusters would share one archive's fate |
| Let each range archive once its own parts are in | It needs ranges that are small beside a window, and a mark for each |
| **Load by windows of time, and seal each** | A standby needs sealing anyway. The cost is that all history still passes through the logs once |

Windows are cut by bytes, from samples of timestamps that the first pass takes. There are at most 32, since the index of ids stays at about a twelfth of the history anyway, and a part is read once for each window that it reaches into.
The command waits until a window is published. Nothing tells it of the eviction, so nodes flush within a second of a shut range's file, and it waits that second too.

The first run of the case then archived every window and evicted nothing: the node still grew to 28 MB in 70 s. An engine guesses how much of a run is archived from the run's span of time, and a flush puts the directory's writes of today into the same run as a year-old window.
It now also counts the pages of the files that it has been told of, and evicts once those come to half of a partition.

## Tokens

They are taken over after the last layer is checked and before any range opens, in one compare-and-swap of the table. The node reads the table first and the stage second, so a late call cannot bring back a token that was revoked after the opening.
Admins' tokens are left out: an auditor writes the backups.

## Checks

`tests/faults/backups/standby.py` kills the follower, the nodes and the promotion under load, runs rivals, and spoils layers. Each of its four parts ends by comparing the two clusters' feeds.
Their first runs stopped at the first layer with no reload of keys, since a node refused to sum only the newer of users' keys.

`benchmarks/standby.py` times the lag and the promotion. The time that windows add to a large restore was not measured.

## What is left

- A promotion reads the place. The ranges cannot take back a layer that is half loaded, and a standby is in the middle of one for some of the time, so keeping the manifest in the cluster would only have helped by luck.
- A standby that is far behind, or whose last layer has all of users' keys, takes as long to promote as those take to load.
- The first layer on a new full backup repeats all that happened since that backup's moment. The standby reads all of it, and loads only what is new.
- A standby's ranges split by size, and not by load, so placement has work to do after a promotion.
