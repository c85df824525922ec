# Stuck locks kept whole log entries in memory

Found by: the audit of 4ba760e.

## How it showed

Behind 40,000 stuck credits, transfers with large metadata took all five replicas to over 1,100 MiB, with `--memory-mib 512`.

## Cause

A segment of locks was a slice of its log entry, and so kept that entry's records alive. Only the segment's own bytes were
counted.

## Fix

A replica copies the segment out of the entry.

## Test

`a_lock_does_not_keep_the_rest_of_its_log_entry_in_memory`.

## Cost

One allocation and one small copy for each entry that has locks. It was not measured.

## Attempts to break it

On real nodes, 30,000 transfers with 16 KB of metadata were themselves the stuck credits, behind 40,000 plain ones. The five replicas had at most 480 MiB afterwards,
with `--memory-mib 512`. Other accounts still paid, and the books balanced once the doubt had ended.
