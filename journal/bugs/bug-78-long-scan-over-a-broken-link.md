# A scan of over 2.5 s never got round a broken link

Found by: the audit of 4ba760e.

## How it showed

With a slow archive and a broken link between a gateway and a leaseholder, the feed stood still on that gateway, though payments went round the link.

## Cause

A relay forgot each call after 2.5 s, and dropped a later answer. A scan's caller waits longer, and each new copy took as long as the last.

## Fix

A relay remembers a scan for 30 s, which is as long as any caller waits. Such scans are kept apart from the other calls, so that one of them does not
keep 30 s of answered calls in memory. A peer that falls silent still interrupts them at once.

## Test

`a_long_scan_goes_round_a_broken_link`. The first reproduction, on real nodes, now holds too.

## Cost

A few bytes for each scan whose answer is lost, for 30 s.

## Attempts to break it

In the simulator, the link was broken in one direction only, or a second after the scan had begun, and the archive took 6 or 9 s over each read. The first page came
each time, and no later than with a sound link.
