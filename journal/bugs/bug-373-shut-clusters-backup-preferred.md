# Bug 373: `restore --at` preferred a shut cluster's backup to a complete one

Found by: a tester of the operator's tools (a model), by reading. No release had it.

## How it showed

Only in a unit test. If a shut cluster was backed up to the regular place, a restore to a moment after its cut took that backup, and lacked transactions which a later, regular backup had.

## Cause

Since [bug 253](bug-253-planned-move-stays-shut.md) such a backup goes on beyond the cut. A restore took the oldest backup that reached its moment.

## Fix

Beyond its cut, that backup is taken only if no later one is without a gap at that moment.

## Test

`a_shut_clusters_backup_is_the_last_choice_after_its_cut`, in `crates/io/backup/src/catalog/tests.rs`, which fails without the fix.

## Cost

Such a restore reads the later manifests.
