# Bug 187: a backup ran on into another history, or hid the books

Found by: a tester, on real processes.

## How it showed

Each of these backups exited with 0.

- One was under way when its cluster was lost, and finished against the new, empty cluster at the same addresses. It restored as empty books.
- One was under way across a recovery from survivors. It had a user's key from before the loss and the ledger from after it, and so half of a transaction.
- A scheduled one of the new cluster, while that was still empty, became the newest in its place. `restore` then asked for another cluster name, and restored nothing.

## Cause

Each step of a backup is retried for two minutes, and a client follows its addresses to whichever cluster is there. The final checksum compares the
copy with that cluster, and leaves out users' keys. And a full backup never looked at what its place already held.

## Fix

A backup takes the cluster's `HistoryId` (`client/src/history.rs`) before it picks its moment, and again after its last read: the name, the beginning of the books, and
each range's revivals, as its leaseholder gives them. If they differ it deletes what it wrote, and exits with 4. `tallydb audit` of the present, and the cross-check of `range verify`, do the same.

A backup is refused if the newest one in its place is of books that began at another moment. A restore keeps that moment, so a restored cluster can go on in the same place.
Empty and damaged backups are passed over. Otherwise a backup of the empty new cluster, in a new place, would bar all its backups after the restore.

## Test

In `crates/tallydb/tests/ports/backup/histories.rs`: `a_backup_fails_if_its_cluster_is_replaced_meanwhile`, `a_backup_fails_if_its_cluster_is_replaced_and_restored_meanwhile` and
`a_backup_never_becomes_the_newest_in_a_place_that_has_other_books`. `tests/faults/backup_across_recovery.py` has the recovery. Each fails without the fix.
No test runs `audit` or `range verify` across such a change.

## Cost

- Those commands ask every range's leaseholder twice more, so they need each range to have one at the end too.
- They fail across a recovery even if the survivors had missed nothing.
- Two unrelated clusters can no longer put full backups in one place. No format changes.

## Left alone

`audit --at` and `statement` have no such check, nor has a program's own call of `Client::audit`. A read of the past must work without a leaseholder, and a page of a statement gives up after seconds.
An audit over HTTP or gRPC runs in a node, which ends with its cluster, though a surviving node's could span a recovery that takes less than its deadline.

Refusing every backup of an empty cluster was considered. It would not help once an application has opened one account there, and a first backup of a new cluster is a fair thing to take.

## Attempts to break it

The three cases now exit with 4, 4 and 3, and the earlier backup still restores the books. In three runs on four real nodes of 64 MiB, amid splits, merges, kills and pauses, none of 63 backups, 23 audits and 33 cross-checks failed, nor did 141 more while a revived range was split and merged with one that was not revived.
An auditor's token can still back up and audit, and a restored cluster can go on in the same place, in full or incrementally.
