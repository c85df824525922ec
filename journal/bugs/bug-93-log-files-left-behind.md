# Bug 93: a restart could leave log files behind for good

Found by: the audit of 4ba760e.

## How it showed

After eight restarts, each after a lagging replica had made the log grow, an empty log had 78 files.

## Cause

raft-engine keeps purged files for reuse under their old names, and deletes the rest, which leaves a gap in the numbers.
It renames the kept files only when it is closed, and a server never closes it. The next start ignores all files before the gap.

## Fix

Once a start has found that the log lacks nothing, it deletes the files before the gap.

## Test

`files_that_were_kept_for_reuse_before_a_gap_are_deleted_at_a_start`.

## Cost

None.

## Attempts to break it

A log of 16 KiB files was restarted 625 times, after a kill or a power cut at a random step, with its ranges lagging by turns. It went through 6,400 files, had up to 110 at once, and ended
with 11, and 11 mirrors. No acknowledged entry was lost.

A gap can also be a lost file. Each one and each two of a log's five files were deleted, with no mirror. The start refused each time, and deleted none of the others.
