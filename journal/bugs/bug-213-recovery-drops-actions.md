# Bug 213: a recovery dropped the action log's entries about the cluster

Found by: the black-box suite, whose check of the action log failed after a recovery. No release had it.

## How it showed

After `recover`, the action log had no entry about a token, a split, a move or a backup. That was so even when nothing was lost, as in a move of the whole cluster, and the log is promised for good.

## Cause

A recovery [founds the directory anew](../recovery.md#the-directory-begins-empty), so that no stale route, lane or token comes back. It cleared the directory's whole span, where those entries lie too.

## Fix

The new directory begins only on the stores that have the old directory's best log, and they keep those rows. Its other voters get a snapshot, as the lost nodes do.

## Considered and rejected

- **Every survivor keeps its own rows.** Replicas at different points of the old log would then begin one new log with different data.
- **Exporting the entries first, as a step of the runbook.** A cluster with no majority cannot be read.

## Limits

Entries that only the lost disks held are lost, as commits are, and all of them if no replica of the directory survives. The log does not mark the place.

## Test

`the_action_log_is_taken_from_the_survivor_that_has_most_of_it`, and the black-box scenarios *composed-recover* and *archive-recover*, which failed without the fix.

## Attempts to break it

A secure lab of four nodes with an archive logged a token, a split, a freeze, a decommissioning and a backup. It was then recovered three times in a row with `lab recover`: with no node lost, with two, and with a third.
After each, and after a restart, `tallydb actions` had every earlier entry unchanged, and none twice.
