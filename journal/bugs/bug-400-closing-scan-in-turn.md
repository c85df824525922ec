# Bug 400: the simulator's closing scan read each range in turn

Found by: the simulator (seed 62001194 with `--archive --stores --cold-starts`, on a commit that never landed).

## How it showed

"A client's task never ended", after two simulated minutes. The fault was the simulator's, and not the database's.

## Cause

Shrunken limits had made about 150 ranges, each with many archived periods. The closing scan read their pages one after another, at some 30 ms each.
The trace shows steady progress, and the scan's end after about 115 s. The look-ups that follow it then ran out of time.

## Fix

The closing scan reads eight ranges at a time. Its time limit and its checks are as they were. The scans that run under faults still go from range to range, and are compared with it.

## Test

Every seed and every scenario ends with this scan. It has no scenario of its own. In one build, that seed failed with the old scan and passed with the new.

## Cost

None.
