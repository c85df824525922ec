# What a replica pays for each change

**Decision.** A replica copies its redos to one *tape* for each range, which the engine's writer reads in one pass. The writer and the flush sort by radix, and spell and hash each id once.
A follower visits its replica once for an entry, and applies its redo in bulk.

**Status.** In use, in `txn/src/locks/implied.rs`, `storage/src/paged/{order,sink,sorter}.rs` and `range/src/group/steady.rs`. No stored format changed. The roofline is still far off, and so is the aim of 170 bytes.

**Prior art.** Abbreviated keys (Nyberg and others, AlphaSort, 1994). Asynchronous apply, as in TiKV.

## The problem

At 400,000 transfers a second, five nodes spent 4.2 µs of a transfer in the engine's writer, and 4.8 in flushes and compactions. With 640 ranges at 100,000 a second, a transfer took 119 µs, of which the engine's writer had 10.5.

## The roofline

A transfer is 3.1 changes on each replica. Its log has about 17 varints to read, and its page about 11 to write. At 20 instructions each, with two sorts at 50 for a change, two hashes and a filter, I count about 1,800 instructions.
The bare model of the protocol, which answers no queries, takes 0.26 µs. Under callgrind the engine took **8,841**, and 1.38 µs. Only 20 branches were mispredicted, so it was instructions, and not the cache.

## The engine

[Two examples](patches/replay-redos.patch) save the redos of real tenures, for 2 million transfers of the standard mix in 64 ranges, and give them to an engine whose store costs nothing. The builds had no LTO, and ran side by side on a machine at a load of 30 to 60.
Times are the best of four rounds, in ns for a transfer on one replica. The same build varied by a tenth from one minute to the next.

| | Instructions | The writer | The flush |
|---|---|---|---|
| Before | 8,841 | 732 | 646 |
| The tape, the radix sort, ids hashed once, and writes through a window | 6,635 | 601 | 500 |
| **And names kept inline, with their lengths in the shape** | 6,405 | 528 | 477 |

The four changes of the second row were not timed singly. By function, the sorts went from about 1,080 instructions to 780, and the flush's own loop from about 2,700 to 1,650. Pages grew from 57.7 bytes for a transfer to 57.8, since a version now finds its record by a hash of the time.
With 640 ranges, in one run each, applying took 161 ns for 357, and the writer 699 for 1,070.

On five nodes at 500,000 a second, 854b38cf's writers took 3.1 µs and its flushes 2.1. That is one run on a quiet machine, and has no run of the old build beside it.

| Later, each by itself, with the example `transfers` | Before | After |
|---|---|---|
| Ids of one rank are sorted by their packed names. With 20 accounts and UUIDv7 ids, µs in the writer; in all. One run, side by side | 2.19; 2.99 | 1.02; 1.68 |
| A read passes by a write buffer that is wholly newer. µs for a past balance; a statement, at 10 million transfers, against the build before all of this. Two runs, side by side | 26.0, 26.1; 43.9, 42.3 | 25.2, 23.3; 43.4, 40.1 |

The first rewrite had made those two reads about a tenth slower, so the second row mostly takes that back. What [sealing without a merge](written-once.md) cost them remains. Their profile is flat: decoding pages is a seventh.

## An entry

With 640 ranges the node's thread had a flat profile of cache misses. A follower visited its replica three times for an entry: to take it, to advance, and after the sync.

- **One visit.** The append goes straight to the log batch, with its commit index, as one change with no allocation. The acknowledgement is made at once, and waits for the sync in the host.
- **Redo waits** for the next heartbeat, or until there are 16 entries or 16 KiB. Any other command is applied as soon as it commits, and so is all while the replica catches up or something waits for it.
- **An acknowledgement that commits nothing** no longer advances its leader, nor does the periodic sweep advance a follower.
- **Rounds grow with the ranges.** From 320 ranges on, each goes to the engine every 200 to 400 ms. From 25 leases on, each is measured less often than every 3 s: that had taken 9 µs of a transfer.

At 100,000 a second, 854b38cf took 111.9 µs with 640 ranges and 87.8 with 64, which is **1.27 times,** against a must of 1.3. Those are single runs on a quiet machine, without LTO, and before the slower rounds to the engine.
The node's thread was still 93% busy with 640, and the commit p99 was 171 ms. These changes were not timed by themselves, since labs on the shared machine fell behind with 640 ranges. No cluster with 6,000 ranges was run.

In a profile of such a lab, entries and saved states were 29% of the node's thread, heartbeats 10% and ticks 5%. Most of the rest goes on tenures, whose batches have one or two inputs each.

## What it costs elsewhere

- A follower's applied state can be a heartbeat older, and it keeps the blocks of that time in memory.
- The write buffer has 8 more bytes for each record, for its hash.
- With hundreds of leases, the middle of a range can be up to 30 s old when it splits.

## What failed, or was not built

- **AVX2 and BMI2, chosen when the program runs** ([the patch](patches/wide-instructions.patch)). I expected a seventh. In two runs the writer and the flush together took 958 and 886 ns, against 1,017 and 920. That is too little for a second copy of each loop, and unsafe code.
- **Followers that keep their tapes until the flush,** and decode them only then. By the profile that saves 2,500 of the 6,400 instructions on four replicas in five, or about 1.5 µs. But a new leaseholder would first have to decode its range's tapes,
  which by arithmetic is up to 200 ms for the busiest range at the top rate, and every read at a follower would need the same. Not built.
- **Keeping decoded locks from one batch to the next.** Those that are open at a batch's start are still decoded twice, which by their lifetimes is a seventh of the locks, and a fortieth of the engine's work.
- **Fewer bytes.** Of about 200, the log's two copies of the redos are 126, and pages 58. By a count of the fields, tighter locks would save 16. The aim of 170 needs more than that. Not built.
- **Cheaper preloading.** Not attempted.

## Wrong guesses

- I planned for 2,900 instructions, and got 6,400. Each small step, such as reading a key or pushing a place, took two or three times my count, in checks of bounds and in spilled registers. No step has more than an eighth of the total now.
- I had taken the writer's time for cache misses on the segments. That was true only with many ranges.
