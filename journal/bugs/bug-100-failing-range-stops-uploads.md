# Bug 100: ranges whose archiving always failed stopped their node's other uploads

Found by: a run of the simulator.

## How it showed

In the simulator, two ranges could not be archived. No other range of the same leaseholder was archived either, so the disks would have filled.

## Cause

A node takes the tasks about the oldest history first, and pauses for a second after a failure. A task that always fails is always the oldest.

## Fix

Ranges whose last task failed go after all others, and take turns.

## Test

`ranges_that_cannot_be_archived_hold_up_no_others`.

## Cost

None.

## Attempts to break it

In the simulator, one leaseholder had 2, 8 or 20 ranges that could not be archived, with an archive that took up to 2 s, and with a restart.
A payment in its other ranges was archived within a minute each time, against the setting of 30 s.
