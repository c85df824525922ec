# Bug 234: a level of ids missed the partitions that had yet to be flushed

Found by: reading. No release had it.

## How it showed

With no fault at all, the engine said that one epoch's ids in some span had no records. A repeated transfer would have been paid again.

## Cause

A [level](../id-levels.md) was made from the durable layout, on the ground that a run only ever loses partitions. That holds for the current layout, but not for the durable one:

1. A replica leaves or arrives, which cuts a partition. That is not durable until the next flush.
2. An epoch is sealed. The current layout gets the new run everywhere, and the durable one only in the partitions that were not cut.
3. Still before a flush, look-ups probe the run often, and a level is made. It has the ids of the durable partitions alone, but stands for the whole run from then on.

The simulator's engine commits and starts a compaction only just after a flush, so it never took these steps.

## Fix

A run waits for its level until the durable layout uses it wherever the current one does (`storage/src/paged/levels.rs`). Both layouts are taken under one lock.
Indexing all of the run would have been simpler, but would read spans that were cleared because they are damaged.

## Test

`a_level_has_the_ids_of_an_epoch_that_was_sealed_beside_an_unflushed_clearing`, in `crates/core/storage/tests/random_ids.rs`, which failed without the fix.

## Cost

Such a run is probed by itself until the next flush.
