# Bug 402: one dead node paged as two zones

Found by: a tester of the health checks (a model), with `promtool`. The fix of [bug 324](bug-324-zone-forgotten.md) caused it, and no release had it.

## How it showed

A target was listed before its node first started. Within a day the node went down, and the rules were not evaluated for over five minutes. `TwoZonesImpaired` then fired.

## Cause

After such a gap, the recording rule revived every zone that the target had had that day: its real one, and the stand-in of a node that was never heard. A node that had changed its zone would have had two as well.

## Fix

The recorded value is the time at which the node last told its zone, and only the latest is revived.

## Test

`tests/monitoring/gaps.test.yml`, which failed on the old rules. Its first case is the tester's.

## Cost

None.
