# Bug 702: a fenced source's full backup hid its successor's

Found by: a tester (a model), on real processes.

## How it showed

After a planned switch, the source's daily full backup ran while the successor's first was under way in the same place. Both were saved. A restore took the source's, which was newer, and lacked the successor's payments.

## Cause

A sealed cluster looked for its successor's manifests, and an unfinished backup has none.

## Fix

A sealed cluster adds nothing to a place that has its final backup, or a damaged backup from after the seal. It looks again just before it writes a manifest, since a rival may have finished meanwhile.
A full backup is refused there. Reporting the final one instead would invite the daily job to delete the backups that it rests on.

In a place with no final backup, the source cannot tell its successor's unfinished folder from its own. So a restore or a promotion also refuses a final backup that lies directly above one of a successor. A follower gets past that, which is [bug 703](bug-703-standby-takes-the-fenced-source.md).

Two final layers can still land at almost the same moment. If the standby opened from the earlier one, its first backup there must be a full one, and the command says so.

## Test

`tests/faults/backups/handover.py daily` and `elsewhere`.
