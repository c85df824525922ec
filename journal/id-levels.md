# Random ids with no cliff

**Decision.** The ids of sealed epochs are merged into a few levels, whose filters shrink to fit the memory. Filters are evicted, and one that is not in memory costs one block.

**Status.** In use.

**Prior art.** Leveled LSM trees; Dayan, Athanassoulis and Idreos, "Monkey" (2017); Dillinger and Walzer's ribbon filter (2021); read-copy-update.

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

## Measured

    transfers --accounts 750000 --ids uuid --hurry --rate 100000 --seconds 100 --stages 10 --memory-mib 384

That is the example of `tally-storage-disk`, optimised with no link-time optimisation. The machine was shared and very busy, and the store was in memory, which favours the old code. Each row is one run, in µs of CPU
for a new id at 10 million stored and at 100 million. *As a commit* asks the record filter in groups, and a query only if that cannot say. The last column is the same while the store is being written.
Each run also found every one of about 50,000 old ids.

| | By a query alone | As a commit | Needed a query, at 100 million | While writing |
|---|---|---|---|---|
| Before | not taken; 185 | 0.38; 190 | 100% | |
| Levels, with Bloom filters | not taken; 2.6 | 0.43; 2.5 | 14% | |
| The compactor makes the missing filters | not taken; 1.9 | 0.44; 1.5 | 2.1% | 1.6; 8.3 |
| Small levels get more bits, and filters are resized in steps | 0.97; 3.3 | 0.59; 2.6 | 3.9% | 1.4; 7.7 |
| **Ribbon filters** | 0.78; 2.3 | 0.50; 1.5 | 1.3% | 1.2; 5.6 |
| The same again | 0.80; 2.8 | 0.39; 2.1 | 1.4% | 1.3; 4.7 |

So a query costs 3.0 and 3.5 times as much at 100 million, a commit's check 3.0 and 5.4 times, and that while writing 4.6 and 3.7 times. Most of the step comes before 20 million, where a commit's check
already takes 0.9 to 1.2 µs, with the old code too. From there on 1% of ids need a query, and the levels hardly add to that.

A look-up of an old id at 100 million fell from 154 µs to between 56 and 74, and a load of a row from 40 to 14. The store keeps 85 bytes for each transfer, and not 79. All its work for a transfer rose from 3 µs
to between 4 and 4.7 in the last stages. The process's peak memory, with the workload's own, was 635 MiB before, and 605 and 624 after.

## Wrong guesses

- **I expected Monkey's sizes to halve the reads.** No gain could be seen through the noise. Its steps of one bit and its gradual resizing stay.
- **I took Bloom filters for good enough.** At 8 bits they let 3% through, and each such id cost 20 to 40 µs with cold caches.

## What is left

- While memory is short, a merge of the largest level leaves it without filters for some seconds, and look-ups then read a page each. That is much of the last column.
- A level stops growing at 64 GiB of history, so beyond that each further 64 GiB adds a probe. Nothing that large was run.
