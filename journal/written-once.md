# History is written once

**Decision.** An epoch of large runs is sealed by writing only its checkpoint. Entries are packed into pages only at the flush. Flushes also fill one filter for the ids of about eight runs.

**Status.** In use.

**Prior art.** Tiering in LSM trees, which gives up reads for writes; Chucky (Dayan and Twitto, 2021), which has one filter for many runs.

## The problem

At 150,000 transfers a second, five nodes spent 5.4 µs of a transfer in the engine's writer, 3.5 in flushes and 4 to 5 in sealing. A seal wrote every page again, on all five at about the same moment.
With the new log, that was what filled the disk at 400,000 a second: it wrote 777 MB/s, and one write to the log took 796 ms beside a compaction.

## Method

    transfers --hurry --rate 500000 --seconds 50 --stages 6

That is the example of `tally-storage-disk`: one replica of 64 ranges and 5 million accounts, with random ids, which leads a fifth of them. The store was in memory. The machine was shared, at a load of 40 to 80 on 32 cores, and the same
binary varied by a fifth. So trust the bytes, and only large differences of time. Each figure is one run, in µs of CPU or bytes for a transfer on one replica. The old engine is b775d714's, which is 2fc6029d's but for the limit on open files.

## The result

The two ran side by side. Each cell is the mean of six stages of 25 million transfers, unless it says otherwise.

| | Before | After |
|---|---|---|
| The writer | 0.74 | 0.54 |
| Flushes | 0.69 | 0.70 |
| Seals and levels | 1.54 | 0.19 |
| RocksDB | 0.19 | 0.09 |
| **All** | **3.16** | **1.52** |
| **Bytes written** | **133** | **67** |
| Bytes kept, at 150 million | 68 | 67 |
| A new id, in the first stage and the last | 1.1; 3.7 | 0.75; 2.1 |
| New ids that needed a query, in the last | 1.3% | 0.6% |
| **What it costs,** at 150 million | | |
| An old id | 42 | 67 |
| A balance of the past | 33 | 62 |
| A statement of 20 lines, from a past moment | 70 | 130 |
| 100 ms of one range, for the feed | 420 | 520 |
| The process's peak memory, MiB | 1,342 | 1,464 |

There are four times as many runs, and a statement's lines lie in more of them. With UUIDv7 ids, over 15 million transfers, all took 1.73 against 2.48, and 67 bytes against 113.
Snapshots still sort a replica into one run for each epoch. Their speed, and the archive's, were not measured.

On five nodes and one disk, 1ea4ec2e then spent 0.7 µs in seals and 2.9 in flushes at 300,000 a second, in one run of 30 s. A replica wrote 206 bytes, and the log's writes had a p99 of 6 ms in every second.
That build has the new log and [implied changes](implied-changes.md) too, and not yet the groups.

## Each change by itself

| Change | Gain |
|---|---|
| No merge at a seal | Seals 1.06 to 0.27, and 112 bytes to 61, in the first 25 million. But see the next section |
| Packing only at the flush | The writer 0.72 to 0.52, and flushes 0.59 to 0.50, on a store of no cost, in the best of five flushes side by side. That is with the making of heads |
| [Heads from the flush](cold-rows.md) | Seals 0.32 to 0.13 |
| Groups | A new id 3.7 to 1.7 in the fourth stage, and no level was needed by 150 million |

## Random ids

Leaving runs unmerged at first gave most of its gain back. A new id passes one filter for each run, and levels of ids are made once there are too many.

| Tried | What happened |
|---|---|
| Levels after 16 runs, as they were after 16 epochs | Compaction took 1.42 in the second stage, more than the merge had |
| One pass over 24 runs, and 20 bits for each key | A level still cost 0.5 µs and 8 bytes for each id, since it decodes the versions too |
| Levels after 64 runs, and each run searched once for all of a tenure's ids | No level until 120 million, but a new id took 4.2 µs by then. A probe is a miss of about 70 ns, however many are under way |
| An index of ids from each flush, to be merged later | Not built. By arithmetic 7 more bytes, and 0.14 µs |
| **One filter for eight runs, filled by the flushes** | One insertion and 3 bytes for each id |

Levels remain, for when there are 48 filters or they crowd the memory. By arithmetic that is at about 500 million transfers on a node of 4 GiB. From then on each id costs the 0.5 µs, as it did from 100 million before. Nothing that long was run.
A node that looks up no random ids makes no groups.

## The write buffer

A batch was packed into pages, and a flush decoded them and merged them through a heap. Now an entry is eight numbers without their high zero bytes, and a flush sorts about 1,500 entries at a time.
That takes about 110 bytes for a transfer where pages took 65, so the buffer has three sixteenths of the engine's memory, not two, and RocksDB's cache has two, not four.

**I expected three times less CPU, and got a quarter less.** Under callgrind an entry takes about 2,900 instructions from the log to the run, and no one step has a quarter of them. A varint takes 22, and an entry has about six.

- **Items of a fixed 64 bytes, and a radix sort** ([patches/fixed-items.patch](patches/fixed-items.patch)). 2,370 instructions, but only 0.89 µs against 0.98. It takes 1.8 times the memory,
  so there would be half as many runs again, and ids and statements would give the gain back. The radix sort took as many instructions as the standard library's sort of words.
- **No sort before the flush.** Not built. A batch's sort is about a tenth of the work, and it lets the flush read each batch in order. Audits, the feed and measures would each have to sort by themselves.

## Flushes and the log

I meant to spread each flush out. RocksDB's binding cannot change its rate limit once it is open, so a build with 64 MiB/s in place of 192 was run beside 1ea4ec2e. The commit p99 was 55 ms against 50 at 300,000 a second, and 78 against 71 at 400,000.
The log's writes had a p99 of 6 ms in both. So the limit stays: it was the seals that had filled the disk. Nodes still flush at sizes of their own.

## Measuring a range

A leaseholder measures each range every 3 s, and that decoded page indexes in every run. What sealed runs weighed is now kept, so it took 2.4 ms at 150 million, against 2.8 before.
