# Bug 620: a start on a full disk trusted a flush that was never synced

**How it showed.** It was found by reading, and then staged. A node was killed between the write and the sync of RocksDB's manifest, started again on a disk whose reserve was spent, and lost power
seconds later. It came back with `the engine is older than the log`. One node of three caught up from its peers. A lone node had lost acknowledged transfers, and stayed shut.
The manifest's spare hid the loss whenever it had found room and had reached the disk, though nothing syncs it then.

**Cause.** A replica takes the state that it finds at a start for flushed, and truncates its log up to there. That held because opening RocksDB writes and syncs a new manifest.
[On a full disk](../full-disks.md) it is opened only for reading, and what it finds may be only in the page cache. No release had this bug.

**Fix.** If such a start finds a flush that the sync marker does not vouch for, it writes RocksDB's manifest over with its own bytes, and syncs it. Going back to the marker's flush
was the other way, but the newer one would still be in the manifest, and would name tables that had been removed as unused.

**Test.** `tests/faults/recoveries/unsynced_engine_on_full_disk.py`.
