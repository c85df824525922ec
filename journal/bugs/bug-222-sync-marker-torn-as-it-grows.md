# Bug 222: a power cut as the sync marker grew cost the store its id

Found by: reading [the log's single round of syncs](../one-round-of-syncs.md) for files whose length changes. It was never released.

## How it showed

Five nodes on ext4 were upgraded from 0.1.0. Each was stopped in its first start, just before it synced its first open marker. The dirty pages were written, and the power was cut
before the file system's journal was committed. Every node then said that its log had lost both copies of its sync marker, and salvaged the log under a new id. None became ready in the 30 s that followed.

The window is one sync, once in a store's life. But in an upgrade all nodes pass through it at about the same time.

## Cause

A closed marker has 32 bytes. An open one has a flag in its count, and 64 more bytes for its sequel. All 96 lie in one sector, so the write was thought to be atomic.
But a file's length is in its inode. The cut kept the new sector and the old length: a count that calls for a sequel, and no sequel. Both files are written in the same round, so both were lost.

The test of torn sectors gave every file its new length, and began after the first start.

## Fix

A marker's file is lengthened, and synced, before it first takes a sequel. To pad every marker would save that one sync, but would change the engine's marker too, which never has a sequel.

## Test

`no_file_that_has_its_new_sectors_and_its_old_length_is_taken_for_damage` does that to every file, at every sync of the first start and of 200 writes. It fails without the fix.

## Attempts to break it

With the fix, 22 more clusters of five were upgraded, after 0.1.0 had been stopped, killed, or had lost power. All five then lost power in their first start. Four were cut as above, at each of the marker's four syncs.
Fifteen were cut with random dirty pages written, and between them their nodes were stopped at each of the first 75 calls that sync, rename, truncate, delete or make a folder. In the other three, 0.1.0 was started again after the cut:
it refused 14 of the 15 disks, and opened the one that had been stopped earliest. Every cluster came back on the new release with all its transfers, and set no store aside.
