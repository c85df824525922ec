# Bug 352: a restore that 05fafd51 began could not be finished after the upgrade

Found by: a tester of the fixes to the operator's tools (a model). No release had it.

## How it showed

The same command was refused, as a restore "from other backups than these". So was one with `--at`.

## Cause

A chain's id depended on the stored format. The fix of [bug 310](bug-310-restore-newer-layer.md) also inverts the id when no moment is named, and 05fafd51 had stored it plain.

## Fix

The id no longer changes with the format. A restore with a plain id goes on if its backup is still the newest.

## Test

`tests/faults/upgrades/restore_across_upgrade.py`, which failed without the fix.

## Cost

None is known.
