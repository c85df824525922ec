# Bug 169: a build set an earlier build's disks aside as corrupt

Found by: a tester, on real processes.

## How it showed

A cluster of e5496256 was upgraded node by node to a later build. Each node took its store for corrupt and set it aside, and the cluster stopped. Putting the old binary back did not help.

## Cause

The fixes of bugs [144](bug-144-earlier-try-takes-over.md) and [152](bug-152-status-ignores-clocks.md) added fields to a range's state and to messages. The formats kept their numbers, 7 for disks and 8 for messages,
because no release had had them. But builds with those numbers had run.

## Fix

Disks are now of format 8, and messages of format 9. A data directory of format 7 is refused before anything changes. Backups of formats 6 and 7 are restored.

## Test

`a_disk_of_format_7_is_refused`. No test notices by itself that an encoding has changed: `tests/upgrade/test.sh` must be run for that.

## Cost

There is no rolling upgrade from any earlier build. The way from formats 6 and 7 is a backup and a restore.

## Attempts to break it

Three real nodes of e5496256 were stopped or killed under load. `start` and `init` of f7ef9afc refused each directory, and changed no file. The old build then went on with the right balances. So it went the other way round too.
Each build refused the other's command line, and an emptied node of one never became ready among nodes of the other.

A full backup and two layers that e5496256 took under load, with an archive, were restored to their end and to an earlier moment. A layer of the new format on top of them was restored too.
The compared reads were the same, and retries got their first answers.
