# A few batches of reversals took a node to five times its memory

Found by: the audit of 4ba760e.

## How it showed

Four requests of 1,000 reversals each took a node from 183 to 2,964 MiB, with `--memory-mib 512`.

## Cause

Each reversal named a capture that had come after its hold had ended. The look-up explained that decline by loading all the hold's
captures, 4 MiB, and the reversal then dropped the reason.

## Fix

A reversal's look-up explains nothing, and loads one record. Where a decline is explained, only the hold's last named capture is
loaded, since no other can have ended it.

## Test

`a_late_capture_is_explained_and_refused_as_an_original_without_loading_all_the_others`.

## Cost

None.

## Attempts to break it

On real nodes with `--memory-mib 512`, 16,000 reversals named one transfer of 4,096 legs, or the hold's 28 captures, and 4,000 came in atomic batches.
And 200 clients at once looked up the hold and retried its late capture. The highest peak was 576 MiB.
