# Bug 10: after a failed sync and a restart, a node built on bytes that were not on disk

Found by: the audit of 4ba760e.

## How it showed

A thin pool was full for a moment, and five nodes stopped at a failed sync. They restarted, and acknowledged 16,100 more
transfers. After a clean reboot every log had a hole, and every store was set aside.

## Cause

When a sync fails, Linux marks the pages clean and keeps them in its cache. The next process read the batch from there, and
its own sync succeeded without writing it.

## Fix

Before recovery reads the newest appended file and the newest rewrite file, each is written again in place, and synced
(`write_again` in `crates/io/storage-disk/src/log/file.rs`). Older files were synced before the next was begun. It is done before
recovery and not after, since a page could leave the cache in between.

The log's folder is now synced at each start too. A purge syncs each batch that it copies, because recovery checks the entries
of the last batch only. RocksDB writes a new manifest at each start, and names no table whose sync failed, so it needed no change.

## Test

`what_is_recovered_after_a_failed_sync_is_on_the_disk_before_it_is_built_on` runs the log over a model of the page cache.
`a_purge_never_has_two_batches_unsynced` covers the purge. `an_engine_writes_its_manifest_afresh_at_each_start` pins what RocksDB does.

## Cost

A start reads, writes and syncs up to two files of 64 MiB. A purge syncs once for each 128 KiB that it copies.

## Attempts to break it

Under load, a sync of the log was made to fail on three of five nodes. They were restarted, and later all five lost power. Every balance was right.
The first reproduction caught a mistake in the fix of [bug 102](bug-102-damaged-framing-costs-a-store.md), and holds again.
