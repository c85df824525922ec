# Bug 406: a pool with no room for its index became unreadable

Found by: a tester of the fixes (a model). No release had it.

## How it showed

A node of 256 MiB led two pools of 180,000 holds, each with one that had expired. After five to seven million payments from the pool that got no room, every read of its balance was `unavailable`.

## Cause

Since the fix of [bug 385](bug-385-indexes-of-holds.md), a row can lack its index for good, if no write needs it. Only an index can repeat holds in the rolling checkpoint. So each payment added a version to every later rebuild.

## Fix

The leaseholder counts those versions. Once they outnumber the row's holds, the row joins the line for room, as if a write waited. It keeps its index for at least half a second, and each version then repeats 64 holds, until it has made up for them all
(`crates/core/txn/src/rows/indexes.rs`). A gateway's retry also [goes on with its rebuild](bug-403-paging-through-a-pool.md).

To rank such a row below waiting writes was weighed. A stream of voids on another pool would then have ended each of its rebuilds.

## Test

`payments_from_a_pool_with_no_room_for_its_index_do_not_make_its_rebuild_ever_longer` and `tests/faults/growth/balance_without_index.py`. Both failed without the fix.

## Cost

Only beyond the budget: each such turn displaces another pool's index, which its next void must rebuild.

**Changelog:** none, since no release had it.
