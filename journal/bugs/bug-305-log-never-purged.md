# Bug 305: a node that restarted often never purged its log

Found by: a tester of membership (a model).

## How it showed

The power failed just after a merge. From then on the node purged no log file, as long as each run logged less than about 2.5 GiB. After three runs the log and its mirror took over 8 GiB, and in the end the volume was full.

## Cause

1. A replica's log is emptied only once the engine has flushed its removal, and that write asked for no sync. A crash in between left entries that nothing truncates.
2. raft-engine copies 32 or more entries out of an old file only once they have been in the way of ten purges. It counts those in memory, so each start began again.

The tester also read a likelier way past the limit, which the simulator confirmed. Logs are kept for an absent node until they take 2 GiB, but a start took each stored entry for 1 KiB. So each restart allowed nearly 2 GiB more.

## Fix

A purge now goes by what is on the disk. It copies forward whatever is in the way at once, if that takes less than an eighth of a file, or if the log has more than 36 files' worth. That covers every cause of entries that stay, also on disks that have them already.

A start judges each log's size by a sample of its entries. And the write that empties a log is synced.

A crash within that one sync still leaves the range's last entries on the disk for good, though they hold no file back. A tombstone in the engine would end that. It was not built, since it needs a new stored type, and a log with no state
may also belong to a member that waits for a snapshot, whose entries others count on.

## Test

`a_short_log_that_is_never_truncated_holds_no_files_back_across_restarts`, `a_long_log_that_is_never_truncated_holds_only_so_many_files_back_across_restarts`,
`a_restarted_node_knows_about_how_large_its_logs_are` and `tests/faults/growth/log_never_purged.py`.
The second passed without the fix at first, since its twelve restarts logged only 38 files. With twice as many it fails.

## Cost

A start reads up to 128 entries of each range. A purge that finds ranges in its way reads up to 8 MiB, and a replica's removal takes one more sync. None of that was timed.
