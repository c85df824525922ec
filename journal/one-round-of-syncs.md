# One round of syncs

**Decision.** A write to the log is acknowledged once its file and its mirror are synced, at the same time. The log shows by itself where it ends,
because each write lands on space that a start can recognise. The sync marker's round is left only for the rare write that has no such space.

**Status.** Replaced by [a log of our own](own-log.md), which keeps the rule. The files that this entry names are gone.

**Prior art.** etcd's log takes a sector of zeros in a bad record for a torn write. Alagappan et al., "Protocol-Aware Recovery for Consensus-Based Storage" (2018)
show that a torn last entry cannot be told from a damaged one, if either may leave any bytes.

## The problem

The fix of [bug 102](bugs/bug-102-damaged-framing-costs-a-store.md#the-last-batch-after-a-power-cut) made each write wait for four syncs in two rounds. With the second round taken
off the path, unsafely, the p99 at 100,000 transfers a second fell from 44 to 71 ms to 25.

That entry argued that one round cannot do, since whatever damage leaves, a torn write can leave too. But a torn write does not leave any bytes. Each sector is wholly old or
wholly new. The two looked alike only because the old sectors were zeros, or unknown.

## Options

| | Bytes for each byte logged | Why not |
|---|---|---|
| A marker in the same round, and peers decide what it names and the log lacks | 2 | After a blackout a majority can doubt the same entry, and the range would wait for an operator |
| A stamp in each sector, in a log of our own | 2 | A new log, with its own purge, and a second reader for format 9 |
| Filler ahead of every write | 4 | Five nodes at 350,000 a second would write over 1 GB/s for their logs alone |
| **Chosen:** filler only in new files. A reused file's sectors are known by their hashes | 2, once files are reused | |

The hashes cost no reads, since they are taken as the file is written, a dozen files earlier. They take 4 bytes for each 512, and are saved once, as the file is reused.
`crates/io/storage-disk/src/log/space.rs` has the rule, and `tail.rs` beside it says when the marker's round is still needed.

A small C program made the system calls of five writers in step, every 3 ms, on one ext4 volume with no journal. One run each, on a shared machine:

| Median in ms; CPU in µs for a batch | 2 KB | 130 KB |
|---|---|---|
| Two rounds, as it was | 1.54; 511 | 2.03; 639 |
| One round, with the mirror appended to | 0.86; 306 | 1.43; 478 |
| **Chosen:** one round, with the mirror's blocks reused | 0.69; 239 | 1.20; 345 |
| The same, on one thread with `sync_file_range` | 0.74; 173 | 1.15; 242 |
| The same, with `O_DIRECT` and two threads | 0.81; 238 | 1.03; 288 |
| No mirror: the floor | 0.58; 157 | 0.63; 170 |

On 32 quiet cores, with five nodes and 5 million accounts, timed alternately three times. The check of leadership by pairs of nodes, and the tree of memory budgets, came between the same two commits.

| | Before | After |
|---|---|---|
| Cores at 5,000 a second | 6.2, 6.7, 6.6 | 3.0, 3.4, 3.1 |
| Commit p99 at 100,000 a second, ms | 89, 62, 122 | 18, 20, 18 |
| At 200,000 | 82, 157, 90 | 35, 34, 80 |
| Bytes that a replica writes for a transfer: at 100,000, in new files; at 300,000, later in the same lab | 670; 405 | 930; 430 |

## What it costs

- A new file's mirror is filled ahead too, so the first dozen files are written four times, not three. A mirror stays in the page cache until the kernel wants the room.
- The last batch of a file and the first of the next take a few more rounds. Each node draws its own size of file, so that they do not all take them at once.
- It assumes that a disk writes 512 bytes whole. One that does not can make a torn write look like damage, which costs the store its id and loses nothing.
- A power cut amid a write, *and* damage to the only copy that shows the tear, now counts as damage to the log's end.
- The marker's count is still written each time, but not synced. So if a file and its mirror are both put back, and the marker is not, a power cut can hide the last half minute of that.
  To put the marker back with them always hid all of it: that is [a rollback](bugs/bug-08-rolled-back-volumes.md).

## Tests

`log/torn_sectors.rs` keeps a random choice of the unsynced sectors at every sync of 200 writes, through new and reused files, and damages each acknowledged batch in six ways.
Each of five rules was taken out in turn, and a test failed each time: closing the marker for a batch that does not fit, or that lands on blank sectors, or whose mirror has failed;
saving the hashes; and stopping at a batch's own end mark when its length is damaged.

Three older tests took a file's length for the end of its batches, or a file that ends early for a torn one. They now find the end, and tear a write as a disk does.

## Tried and failed

**One thread for both syncs,** which starts the mirror's write with `sync_file_range`. It saves 70 to 100 µs of CPU a batch. But `power_loss.py --control` failed: it makes syncs
do nothing, and wants to see balances go wrong. That call still wrote parts of the mirror, and the cluster did not come back, presumably because the nodes saw the loss.
A disk with a slow flush would also have two flushes in a row.

**The end mark as plain filler.** No checksum covers a batch's length. One bad bit there leads into the filler, and the batch then passes for a torn one.

## Attempts to break it

Real nodes ran on loop-mounted ext4, in the rig of `tests/faults`. Under load, nodes were stopped just before a chosen call. Then all were killed, or lost power, often after a random part of their dirty pages
had been written. Up to two more such faults came during the recovery. After each round, all nodes had to become ready unaided, with every acknowledged transfer, and with no log taken for damaged.

| Three nodes, stopped at | Rounds | More faults, in recovery | Result |
|---|---|---|---|
| Syncs of the marker and the spare, in new files | 12 | 13 | All held |
| Rotations, and one batch, once files were reused | 10 | 10 | All held |
| All of those, the saving of hashes, and purges, in a build with files of 1 MiB, so that a run went through hundreds | 88 | 84 | No loss. In two rounds a node salvaged its log |

Both salvages were on volumes mounted with `data=writeback,discard`, and in both the log's oldest files were all zeros. With those two options, ext4 discards a deleted file's blocks before the deletion is durable.
With no node running, a file that was deleted just before a cut came back as zeros five times of five, and came back whole with either option alone, or neither.

Cuts during the first start after an upgrade found [bug 222](bugs/bug-222-sync-marker-torn-as-it-grows.md). The rig tears by pages, not sectors, and no other file system was tried.
