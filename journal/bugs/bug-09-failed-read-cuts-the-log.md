# Bug 9: one failed read at a start cut the log off there

Found by: the audit of 4ba760e.

## How it showed

Five nodes lost power, and each met one `EIO` while it read its log. All became ready, and 200 of 200 balances were wrong.
After a mere kill, the sync marker showed the loss, and all five set their stores aside.

## Cause

raft-engine takes any error in its newest file for a torn write, and truncates the file there. The sync marker is not synced,
so after a power cut it is too old to show what went.

## Fix

The log's files (`crates/io/storage-disk/src/log/file.rs`) remember the first call that fails. From then on recovery can truncate
nothing, and the start fails with a disk error, whatever raft-engine made of it. The next start reads the whole log.

The same mistake was in five more places:

- raft-engine passes over a file whose `stat` fails. We list the files first, and let it read none until it has opened them all.
- A sync that failed during recovery was a panic, which counted as damage.
- So was a failure to start recovery's threads.
- A copy guard that could not be read made the store pass for a copy.
- An error while listing a folder was dropped, so an engine could pass for new.

RocksDB reports a failed read of its manifest or of a table as an I/O error, and needed no change.

## Test

`a_read_that_fails_at_a_start_fails_the_start_and_loses_nothing` fails each read in turn, and
`a_file_that_recovery_has_overlooked_fails_the_start` covers the `stat`.

## Cost

A node whose log has a sector that can never be read may not start, until an operator empties it ([bug 108](bug-108-bad-sector-at-a-start.md)).

## Attempts to break it

Five nodes on loop-mounted file systems took seven power cuts under load, with unsynced pages torn at random, and kept every balance.
The first reproductions still hold now that a start reads the log's mirror too.
