# Bug 135: with a fast clock, `hold_expired` became `hold_voided`

Found by: a run of the simulator.

## How it showed

In the simulator, a fast clock declined a capture as `hold_expired` while the prepare for the payer's row was delayed. A void then committed, in time by the payer's
clock. The same capture, sent again, was told `hold_voided`. It took a payer whose ids had been split from its row.

## Cause

A row knows only that a capture is too late, so the client works the reason out from the hold's endings. Nothing kept a later void from being stamped below the decline.

## Fix

The client first reads the payer's row at the decline's timestamp. Every ending writes that row, so none can come below it afterwards.

## Test

`a_capture_that_was_told_its_hold_had_expired_is_told_so_for_good`.

## Cost

A capture or a void that comes too late takes one more read, and so does a look-up of such a capture. That read waits for the payer's earlier transfers, so while one
is in doubt the late capture is `outcome_unknown`.

## Attempts to break it

The new read is of the past, which might be too old. On real nodes, ten late captures and voids were retried, and four looked up, once they were beyond `retention` and archived, after every node
was killed, and after a restore. Each kept its answer. With the archive down a retry was `unavailable`, and had its answer again when the archive was back.
