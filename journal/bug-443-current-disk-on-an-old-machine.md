# Bug 443: a current disk counts as forgotten on its node's earlier machine (open)

Found by: a tester of the last fixes (a model). It came with the fix of [bug 437](bug-437-image-from-before-an-emptied-disk.md), so no release has it.

## How it showed

Each of three nodes was replaced by an empty one on another machine. All then stopped, and their new, current volumes went to the first machines, which had not rebooted. Nothing served, and `/readyz` pointed to a lost majority. No answer was wrong.

## Cause

A boot token that names a store of another lineage is taken to name the disk's successor. Here it names its predecessor, since the replacement could not delete a token on another machine.

## Fix

It was found after the code had been closed, and none was built. Rebooting those machines before the start avoids it.
The fix of bug 437 stays, since without it a cluster serves old books.

## Test

`tests/faults/recoveries/moved_back.py` is expected to fail. It holds with `--control`.
