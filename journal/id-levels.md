# Random ids with no cliff

**Decision.** The ids of sealed epochs are merged into a few levels, whose filters shrink to fit the memory. Filters are evicted, and one that is not in memory costs one block.

**Status.** In use.

**Prior art.** Leveled LSM trees; Dayan, Athanassoulis and Idreos, "Monkey" (2017); read-copy-update.

## The problem

A new id must be in no epoch, and each epoch had a filter of 16 bits for each key. The first filters to be needed stayed in memory for good. Beyond that memory, each probe read and decoded a whole
filter of 24 kB. In 384 MiB, a new id cost 1 µs at 30 million stored, and 45 µs at 50 million.

The floor decided the design. A read through RocksDB takes 10 to 20 µs even from memory, and a probe takes a cache miss. So to stay within a few times the cost at 10 million, over 95% of look-ups must read
nothing. The filters have 144 MiB, which is 12 bits for each of 100 million ids. That is enough for two or three filters in a row, and not for sixteen.

## Options

Only the last was built.

| | |
|---|---|
| Only read one block of each filter | Sixteen reads at 100 million, and more for ever |
| Smaller filters for each epoch | At 9 bits each lets 2% through, and sixteen let 30% |
| Levels sorted by hash | Cheap to merge. But a node leads a fifth of its ranges, and would need the filters of all |
| Levels made again from the runs | Each merge would read twelve times the bytes |
| **Levels sorted by owner and hash** | This is the archive's index of ids, so the code was there, and the archive's filters are now elastic too |

## What took thought

- **A level is only a cache.** It lists the runs that it stands for, and any other run is probed by itself. So a disk of format 9 needs no conversion, and a damaged level is dropped and made again.
- **It is made from the durable layout.** The newest one may lack a span whose clearing a crash will undo, and the level would then hide that span's ids.
- **It is made only when it pays.** Every replica would pay for the merges, and only a leaseholder gains. So an epoch joins a level only after 100,000 look-ups have probed it, and only once there are sixteen such epochs
  or their filters crowd the memory. Ids that are ordered by time never get there.
- **Eviction takes no lock from readers.** A lock or a count of references would be paid at each of a commit's probes. The compactor publishes a copy of the run without the filter.
- **A filter is stored in pieces of 4 KiB,** between a section's pages and its index. A filter of format 9 is simply one piece.
