# Bug 87: streams of the feed that stopped reading exceeded their budget

Found by: the audit of 4ba760e.

## How it showed

96 streams that started in turn and stopped reading took 740 MiB, where they were to share 128.

## Cause

A stream kept what it had read ahead under the share that it had at the time. Its unsent pages counted for nothing.

## Fix

Between pages a stream parks its feed, as a poll does. Parked feeds are counted in bytes, and the oldest are dropped. The budget follows
`memory_mib`. Unsent pages count against [the budget for answers](bug-54-unread-answers.md).

## Test

`tests/faults/stalled_feeds.py`.

## Cost

Nodes with less than 2 GiB read less far ahead. A stream whose feed was dropped scans that part again.

## Attempts to break it

The reproduction was run again, and holds. Forty slow streams beside a fast one were all served, on a node of 256 MiB.
