# Bug 93: a restart could leave log files behind for good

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
