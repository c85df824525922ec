# Bug 307: transfers with a few KB of metadata took small nodes beyond their memory

Found by: a tester of heavy loads (a model).

## How it showed

With 13 MB of transfers under way, three nodes of 256 MiB took 337 to 397 MiB each, where 307 are allowed.

## Cause

The tester blamed the limits on the engine's backlog, which did not follow `memory_mib`. That was the smaller part. A sampling profile, and a walk of the allocator's pages, found these:

| What | MiB | Why |
|---|---|---|
| Ranges' states that waited for the engine | 154 | Each has all the range's locks, with their metadata, and one is saved ten times a second. The backlog did not count them |
| Entries, commands and calls | 106 | Commits were limited by weight, which suits the one copy in a queue. Each replica makes many more |
| Old manifests in RocksDB, on a node of 128 MiB | About 25 | Their family had the default cache, of 32 MiB |
| RocksDB's open files, on that node | About 22 | It kept all 2,000 open. A small node writes small files, so this grew with its data |

By reading, a leader also kept a fixed number of entries in memory for a follower that lags, whatever their size.

## Fix

- Commits with more than 256 bytes of metadata or values wait at a bulkhead that counts bytes. Plain transfers pass them.
- The backlog counts the states that pile up, and its limits follow the memory. So do the entries that are kept for followers.
- Changes that wait for the engine no longer keep a much larger entry alive.
- Manifests are not cached, and the open files follow the engine's memory.

These are the highest peaks of three nodes in `tests/faults/growth/write_memory.py`, in MiB of anonymous memory, on a debug build and a crowded machine:

| `memory_mib` | May take | Before | With a first version of the limits on writes | With all, and [bug 306](bug-306-archive-memory.md)'s settings |
|---|---|---|---|---|
| 128 | 153 | 379 | 191 | 139 |
| 256 | 307 | 397 | 229 | 186 |
| 1,024 | 1,228 | | | 986 |
| 4,096 | 4,915 | | | 1,543 |

**Not changed.** `flush_bytes` bounds no memory, since the engine flushes by itself when its buffer is full. A range could still have 32 MiB of locks on any node, because credits behind a transfer in doubt are promised that room.
That became [bug 407](bug-407-credits-behind-a-doubt-memory.md).

## Test

`large_payloads_wait_for_each_other_and_plain_transfers_pass_them`, `copies_of_locks_that_pile_up_are_a_backlog_but_one_copy_is_not`, `the_limits_on_writes_and_on_indexes_of_holds_follow_the_memory`,
`neither_many_files_nor_old_manifests_stay_in_memory`, and that case.

## Cost

In that case, nodes of 128 MiB refused 32 and 46% of the transfers as `overloaded`, where they had refused 37%. Those of 256 MiB refused 11 and 21%, where they had 20%. Larger ones refused none.
A small node with much data opens a file for some reads, which was not timed.
