# Bug 896: a standby that had everything could not open without its newest manifest

Found by: a tester of backups (a model), on real processes.

## How it showed

The newest layer's manifest was damaged after the standby had loaded and checked it. The promotion asked for `--at`, and refused that too.

## Cause

The new history's gaps and its parent's name were only in the manifest.

## Fix

Before a standby loads a layer of another history, or a final one, it notes the cluster's name, its gaps and whether it is final, in its directory's range. At the moment that it has in full, it then opens with no place.
An older manifest would not do in that one's stead, since the lost layer may be a successor's first. The tokens are not noted: a stale copy would repeat bug 893.

## Cost

A new call and a new row, in format 14. Until that is active, a standby needs a manifest of its moment or a later one, though no longer the layers below that.

## Test

`tests/faults/backups/whole_standby_cannot_open.py`, and `a_standby_that_has_a_successors_layer_opens_as_its_child_with_no_place` in `crates/tallydb/tests/ports/backup/standby.rs`.
