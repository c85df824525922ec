# Bug 453: a restore put all archived history back on every node

Found by: a tester who followed the operators' pages (a model). Every release with an archive had it.

## How it showed

A cluster had archived 32 MB of history, and held almost none of it. A restore into a cluster with the same settings left 39 MB on each node.
So the year-old cluster of the page on capacity, with 1 TB a node, needed 5 TB a node to be restored.

## Cause

A restore loaded its files in any order, so no moment of a shut range's past was final until the range opened. A shut range therefore archived nothing.

## Fix

A restore loads old history in up to 32 windows of time. After each it *seals* the ranges up to the window's end, in their logs, and waits until they have archived that much. Engines also evict by the size of the new files, since the runs of a restore span too much time for the usual estimate.
[The standby's entry](../standby.md#a-restore-that-fits) has the design, and why the files are not inherited.

## Test

`tests/faults/backups/restore_unarchives.py`, `tests/faults/backups/restore_in_windows.py`, `a_restores_history_is_evicted_though_its_runs_also_have_rows_of_today` and `a_shut_range_archives_what_is_sealed_and_no_more_through_a_failover`.

## Cost

Each window waits a second or more. A part that has items of several windows is read for each, so a self-contained backup of old books is read up to 32 times, though it is loaded only once.
The closing checksum reads the new archive.
