# Bug 108: a bad sector that a start must read can keep the node down

Found by: not recorded; it follows from the fix of bug 9.

## How it showed

It follows from the fix of [bug 9](bug-09-failed-read-cuts-the-log.md): a read that fails at a start fails the start, every time.

## Cause

Nothing tells a bad sector from a volume that is away for a while, and that could be so on every node at once.

## Fix

A start now makes a new log file from the old one and its mirror ([bug 102](bug-102-damaged-framing-costs-a-store.md)), if that gives up nothing that
could have been in the sector. It writes the engine's spares back over what it cannot read.

`FORMAT` has a copy, as `identity` has, and either is used if the other cannot be read. So has the sync marker; if neither of its files can be read, the start fails. A run whose root cannot
be read costs its replicas.

That leaves the sector in which the log ends, the copy guard, and whatever is bad in both copies. A write to the mirror may fail, so it cannot prove that the sector had no more batches.
So the node asks its peers (`crates/io/server/src/driver.rs`). If two starts in a row have failed to read, and a leaseholder answers for every range, it sets its store
aside and starts empty. Otherwise it stays down, and says why: its ranges may need what only it holds, and the volume may come back.

## Test

`a_bad_sector_is_given_up_only_if_the_mirror_has_all_that_was_in_it`, `a_manifest_or_a_marker_that_has_gone_is_brought_back`, and `tests/faults/bad_start.py`.

The expected failure asked for the log's last sector to be repaired from the mirror alone, which could drop a synced batch. `bad_start.py` takes its place, and asks that the node come back.

## Cost

A volume that fails two starts in a row while the cluster is sound is copied afresh. A start after corruption waits three seconds, and then up to five for its peers.

## Attempts to break it

`FORMAT.copy` overruled a `FORMAT` that named another format, so another release's store was opened and changed. Such a marker is refused again
(`a_marker_of_another_format_is_refused_whatever_its_copy_says`). So is one whose number has a flipped bit, until an operator deletes it.

A node asked its peers as soon as it started. A lease that it had helped to grant could still be running then, though a majority had stopped with it. Three nodes that
restarted within 200 ms were not quick enough to show that. But a single node that asked so soon often met the failover that its own stop had caused, and kept a store that
could be spared. It now waits until its promises have expired (`tests/faults/suspect_majority.py`, which also holds with `--secure`).

Five nodes were killed and started together 79 times, and each time each met from one to 40 failed reads in a row, at another point of its start. That covered the first 150 reads of the log and 80 of
the engine. Nothing was lost, salvaged or set aside. But two failures in a row at a run's root pass for a bad sector, so its replicas count as damaged until a peer replaces them or the node restarts.
