# Bug 13: all replicas dropped history whose archived file was empty or damaged

Found by: the audit of 4ba760e.

## How it showed

Files were emptied or zeroed just after they were published, while five replicas had their history. All five then evicted it, and nothing was counted or logged.

## Cause

An engine asked only whether the file's name existed, and did so once, which could be days before the eviction. There was no way to upload a slice again.

## Fix

When an eviction is due, the engine reads each of its files whole and compares the digest. The next compaction uses that result up, and evicts only up to the first
file that is not in it. All files whose history is still on the disk are also scrubbed now and then. A bad file is made again from the runs, and replaces the bad one only
if its digest is the one in the log, so a repair needs no agreement.

An eviction leaves the newest runs alone, and a later one drops the archived history in those. So the catalog now says how far history has really gone, and such files are verified again.

## Test

`files_that_are_damaged_before_the_eviction_are_uploaded_again`, `a_file_that_is_damaged_or_deleted_before_the_eviction_is_uploaded_again`,
`history_stays_while_its_file_is_damaged_and_cannot_be_made_again` and `a_bad_file_is_found_and_replaced_only_by_the_same_bytes`. Random runs have the fault
`DamagedArchive`, and `evicting_for_a_damaged_file_is_caught` plants the old rule.

## Cost

Every replica reads each file at least once more, and daily until it has evicted. The manifest and snapshots have a new field. A bad file that no node can make again
stops the evictions of its partition until it is put back: an empty file in its place no longer lets the nodes drop the history.

## Attempts to break it

The code was read for a verification that grows old before its eviction. A server compacts as soon as one ends, so none does. Snapshots, merges and moves did drop history
unverified: see [bug 12](bug-12-merge-spreads-eviction.md).

In the simulator, one published file was deleted and the others damaged. Then all nodes lost power, and the range was merged and split. All history was
in the archive again afterwards: `damaged_and_deleted_files_are_uploaded_again_after_a_power_cut_a_split_and_a_merge`.
