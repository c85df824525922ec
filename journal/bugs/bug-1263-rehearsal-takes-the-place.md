# Bug 1263: a rehearsal's backup took the place from the real cluster

Found by: a tester of backups (a model), on real processes.

## How it showed

A rehearsal restored the newest backup, and backed up to the same place. Every later backup of the real cluster was refused, and a plain restore opened the rehearsal's books.

## Cause

The rehearsal's backup contained all that was there, and the real cluster could never contain that. Nothing in a place tells a rehearsal from a successor, except that the parent runs on.

## Fix

A cluster that has backups in a place, is not being fenced, and has written since a descendant left it, is saved beside that descendant, with a warning. The place then shows a fork, so a restore asks, and a standby waits.

| Rejected | Why |
|---|---|
| Admit a descendant only behind a final backup | A recovered cluster could not go on with layers in the place that its standby follows |
| Refuse the parent, and leave a mark for readers | The real cluster would still have no backups, and the mark would be a new kind of file |

## Cost

An old cluster that comes back unfenced, takes a write and is backed up forks the place too. Its successor is then told to use a new one, as the manual says anyway.
Until the real cluster's next backup, a restore still takes the rehearsal's. It then names the rehearsal's gap as the moment to send again from.

## Test

`a_copy_does_not_take_the_place_from_a_cluster_that_has_written_since`, and `tests/faults/backups/rehearsal_takes_the_place.py`.
