# Bug 397: a node set aside the only whole log

Found by: a tester of recovery (a model). It came with the fix of [bug 382](bug-382-unopenable-store-in-blackout.md), and no release had it.

## How it showed

Nodes 1 and 2 committed 20 payments while node 3 was down, and then all lost power. Node 2 had bad bytes amid its log. Node 1 could not open its store, and set it aside.
Nothing served, and `recover` opened with 5 of the payments. The rest were only in `damaged-1`.

## Cause

Node 1 asked its peers which replicas they had, and saw a majority. One of those lagged, and the other knew that it was damaged.

## Fix

A replica that is known to be damaged is left out of that answer. But nothing reads the entries above a log's commit index until there is a leader, and the newest commits are just those. So a start now reads them (`range/src/replica/damage.rs`).
A tester of the fix (a model) then had the question come while the damaged peer was still replaying its log, and lost the same payments. A replica now counts only once that replay is over.

The older test, that every range is served, had the same mistake: damaged replicas take turns to serve. It now also asks that no node reports a damaged replica. That part was found by reading, and has no test of its own.

## Test

`a_store_is_not_given_up_for_a_replica_with_a_damaged_entry` fails without the fix, and without only the reading at a start. It asks at every millisecond of the start. Also `last_copy_set_aside.py`, among the fault cases.

## Cost

A start reads each log's uncommitted entries. With two damaged disks of three, a range waits for an operator even if the third has everything.

A bad page that nobody has read yet is not known. If it holds the only other copy of a commit, that commit is then left only in `damaged-N`. This takes damage to most of the range's disks, which is outside the fault model.
So does a volume that was rolled back unnoticed, beside a store that cannot be opened and a third that lags. It looks just like a blackout, so the range would serve without those commits, as it would beside an empty node. That was not run.
