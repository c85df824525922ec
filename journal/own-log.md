# A log of our own

**Decision.** The Raft log is a segmented write-ahead log of our own, in two copies. A file is filled once and then reused. Each batch is one direct, durable write to each copy, and one
thread has both under way at once. Each sector has a stamp and a checksum. raft-engine is gone, and its logs are converted at the first start.

**Status.** In use. `crates/core/storage/src/segmented.rs` draws the layout.

**Prior art.** Alagappan et al., "Protocol-Aware Recovery for Consensus-Based Storage" (2018), for keeping entries' identifiers apart from their contents. Log-structured file systems, for
freeing segments by what is live in them.

## The problem

A replica wrote 587 bytes for a transfer whose entries took 115. The mirror took 120, part-filled pages that were written again 22, the marker 5, and the filling of 1.6 GB of files 256.
At 200,000 transfers a second the commit p99 was 76 ms on a disk and 24 ms on tmpfs: the log's syncs queued behind those fills and the engine's flushes.

Most of the 2,300 lines around raft-engine made up for it. It cannot read past a bad batch, so we parsed its private format. It takes any error in its newest file for a torn write, and meets some
damage with a panic. And it does its own I/O, so the simulator could not run it.

## The design

- **Sectors.** Each 512 bytes end with the segment's stamp and a checksum, which cost 1.6%. A torn write leaves sectors that are sound and old, and damage leaves sectors that are not sound. That is
  [the rule of the last log](one-round-of-syncs.md), without its table of hashes, its end marks or its marker. Users' data cannot reach those eight bytes, so no secret is needed either.
- **Whole outlines.** A batch has the whole outline of each range that it changes, as before, and a segment's first batch has all of them. So any segment can be freed, in any order, and copying an entry forward is just writing it again.
- **Repair is copying forward.** Reads take each sector from whichever copy has it. A file with a bad sector is emptied like a sparse one, and removed. There is no other code for repair.
- **A manifest** lists the files, so that one which has gone shows. It is written when a segment begins or is freed, one copy after the other.
- **Each start begins a segment,** since the sectors of a torn batch have the last one's stamp.
- **Files grow with the log,** from 1 MiB to 16 MiB. Another thread makes them, in writes of 256 KiB.

## Options

### How to have two writes under way

A C program wrote two files that had been filled, with `O_DIRECT`, 400 times at 1 ms apart. The machine was busy, so only the counts mean much. For a batch of 64 KiB:

| | CPU, µs | Sleeps | |
|---|---|---|---|
| One copy, with `O_DSYNC` | 186 | 2.5 | The floor, for a call that blocks |
| A second thread for the second copy | 232 | 6.3 | As the mirror was |
| Both in turn, and one `fdatasync` | 219 | 3.4 | It assumes that one flush serves two files |
| `io_submit`, and then two `fdatasync` | 311 | 4.0 | |
| **Chosen:** `io_submit` with `O_DSYNC` | 157 | 1.0 | The kernel's workers do the flushes, and their time is not in this figure |

io_uring would do the same, but container runtimes forbid it by default. `io_submit` costs three `unsafe` calls. Where it is refused, or the file system has no direct I/O, the copies are written in turn.

### The size of a block

The disk here takes direct writes of 512 bytes, and its physical sector has 4,096. With ten writers, a write of 512 bytes took 0.49 ms and one of 4,096 took 0.43.

| | Padding in a batch of 15 KB; of 60 KB | |
|---|---|---|
| 512 bytes | 1.7%; 0.4% | The disk reads and rewrites a physical sector that holds an acknowledged batch, in both copies at once. It needs a second path for disks of 4,096 |
| **Chosen:** 4,096 | 13%; 3.4% | A quiet node's batches are mostly padding, so its segments are sparse and get copied forward |

The size is only a setting of the writer, and the simulator uses 512.

### Others, rejected on paper

- **No fill.** A new file reads as zeros, and so does one that damage has zeroed, so the end of the log could be lost unnoticed. A write to a file that grows also took twice as long.
- **Changes in place of whole outlines.** About 17 bytes for a range in a batch, against 25. But a lost batch would then cost the vote of every range in it.
- **One ring.** It cannot grow while a replica lags, nor shrink afterwards, and an idle range's entries would have to be copied at every turn.
- **Direct reads.** A range's entries lie one to a batch, so a start or a follower that catches up would wait for the disk once for each. Reads go through the page cache, which is asked for 128 KiB at a time.
  A page there can be out of date, but then it has the wrong stamp, and the disk itself is asked.
- **Parity in place of the mirror,** as the prototype had. Two bad pages in a batch would lose it.

## What it gains

This change alone, against its parent e2c73d36. Five nodes and the generator had 32 quiet cores and one disk, with the standard mix at 200,000 transfers a second. The two took turns, three times each, for 18 s
after 5 s of warming up. Both were built without LTO, the host stole under 0.6 cores, and every answer was verified.

| | Before | After |
|---|---|---|
| Commit p50, ms | 19.7, 18.0, 17.9 | 16.0, 16.0, 16.5 |
| Commit p99, ms | 909, 517, 210 | 32, 33, 35 |
| Servers' CPU for a transfer, µs | 76.5, 74.7, 75.1 | 64.5, 63.7, 67.6 |
| Of that, the log's threads | 8.1 | 2.7 |
| Bytes that a replica writes for a transfer | 669, 667, 688 | 342, 333, 346 |

Entries still took 115 bytes then. The runs were short, so both sides were still making files. Each p99 on the left is one stall.

One run at 400,000 a second refused 8%, with a p99 of 1.2 s. The disk took 777 MB/s, and a write of the log waited 796 ms beside a compaction. So the log alone does not reach that rate.

With smaller entries and no merging of epochs too, a replica wrote 206 bytes at 300,000 a second and 200 at 400,000, in one run each, and the log's threads took 1.7 µs at the first rate.
In batches of 10 KB, entries were 73% of the log, outlines 4%, and padding and sectors' ends the rest.

With 640 ranges at 100,000 a second, a replica wrote 405 bytes and the log took 9.5 µs, over a third of it in `Index::apply`, `Index::place` and `entry_header`. A shorter encoding of outlines has not been tried.

## What it costs

- Entries are no longer compressed. LZ4 saved a tenth of transfers at best, but much of a large value that repeats itself.
- A failed write of the second copy stops the node, as one of the first does. The last log went on without its mirror.
- Entries that have just been written are not in the page cache, so a follower that catches up makes its leader read the disk. A start after a kill reads the disk too.
  One node of three was away for the last few seconds of a load of 40,000 transfers a second. Its peers then read 33 MB and it read 87, where the last log read nothing. It was ready after 1.7 s, against 2.1, in one run each on a busy machine.
- The kernel takes its time to destroy a context of `io_submit`. So a process that is killed keeps its sockets and its lock for longer: 69 to 80 ms on a busy machine, against 8 to 14. Elections go by heartbeats, and do not wait for that.
- A commit index that needs no sync waits in memory for the next batch, so a killed process loses it. The store's mark is written twice a second.
- The last log's marker had a count, never synced, which showed a file and its mirror that were both put back. Within one segment this log does not see that. The boot token, the copy guard's mark and the peers' marks do.
- A free file is not checked before it is reused, though a start that finds any damage [gives them all up](bugs/bug-500-repair-leaves-damage.md). If one copy of it has rotted, and the other is then lost too, a start cannot see where the log ends, and the store takes a new id.

## Tests

`crates/core/storage/tests/log` runs the log on a folder in memory, against a model. It cuts the power amid every step of 800 writes and of starts, repairs and salvages. It damages each file in six ways, fails each call of a start
in turn, and bounds the room and the bytes written. Nine rules were taken out in turn. Four went unnoticed at first: the digest, an entry's term, the order of the manifest's copies, and the
check that a copied entry is still the same. Each now has a test.

The simulator tears the write that is under way at each crash, and damages a first copy at one in five.

A write is now its own sync, so the libraries that `tests/faults` and the black-box suite preload watch `io_submit`. At a chosen cut they turn it into a write to the page cache, of which the cut keeps any part.

The power-loss test held through 14 cuts on ext4, 23 more with a long log, of which 13 were with `data=writeback,discard`, and 17 on XFS. Labs also ran on ramfs, which has no direct I/O, and with `io_setup` refused.

**The conversion** was checked once against raft-engine itself, before that was removed. 6,519 images came from the last log's tests of torn and damaged sectors, and from 60 random histories with purges. Each was opened by the old code, or salvaged
by it, and converted by the new. All gave the same outlines, the same entries and the same verdict. `tests/faults/upgrades/conversion_power_cut.py` cuts the power at each call of a conversion on real nodes.

## A second reader's check

It found [bug 500](bugs/bug-500-repair-leaves-damage.md). These held, in one run each on debug builds:

- Three nodes of 2fc6029d were killed under load and upgraded, once with one copy of each old log damaged. Six rounds of kills amid splits followed, or of power cuts, with one copy of every file damaged.
- An old log of 1.6 GB was converted after its first purge. A conversion and a repair each met a full disk at six levels, and went on once there was room.
- In memory, with the fix: 3,750 rounds of a torn write, damage to either copy, and cuts amid the starts that followed.

Races with copying forward, stale sectors, the page cache and the commit index that a kill loses were read for holes, and none was found. `recover` and changes of members were not run.

A lone node's log was put back by one transfer, a moment after it, and its boot token was removed. Each cell is three runs:

| Put back | After | 2fc6029d | This log |
|---|---|---|---|
| The folder, or only both copies of its files | A clean stop | Refuses | Refuses |
| The same | A power cut | Serves without it | Serves without it |
| The folder | A kill | Serves without it | Serves without it |
| Only both copies of its files | A kill | Refuses | **Serves without it** |

A mirror that is put back beside a first copy that is cut short passes for a torn write in the same way. A second after the transfer, the marks show both faults. These are rollbacks that nothing shows, which the fault model
allows in a minority. So no promise is weaker, but one such rollback is no longer seen.

**The replaced tests** were read against their old forms. They are as strict, but for three:

- `kept.rs` no longer shows that foreign bytes in an old log stop an upgrade before it changes anything. Only the parts are tested.
- `log_never_purged.py` looks for the merged range's entries in the outline from before the node has started, so it may stop trying too soon. Its verdict with `--quick` is as strict.
- The black-box suite may now damage a free file, which tests nothing.

The larger entries of `damage_to_a_log_is_never_served` put more flips in live bytes, and its assertion is the same.

## Wrong guesses

- That the salvage could convert a log as it was. It kept a last batch whose footer was whole and whose entries were torn, so a power cut before an upgrade would have left entries that pass for damaged. It also chose between two outlines of a range by a rank that is only
  nearly always right. The conversion now cuts where raft-engine did, and takes the rank only if raft-engine's own order does not give the digest.
