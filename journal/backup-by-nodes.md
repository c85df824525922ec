# Nodes back up and restore their own ranges

**Decision.** The command cuts a backup or a restore into idempotent tasks of about one file, and deals them out to the nodes that have the data. Nodes keep no state for it.
What no node can do, the command does itself with the same code.

**Status.** In use. [backup.md](backup.md) says how a restore gets the past into a cluster at all.

**Prior art.** MapReduce's master. TiDB's BR, whose command plans while the stores write, and which splits and scatters before it restores. Elasticsearch's `path.repo`, for where a node may write.

**The problem.** Every row passed through one thread of the command: 27 MB/s of the store for a backup and 16 for a restore, whatever the number of nodes. That is 30 and 50 hours at 3 TB.
A backup could not resume, a restore began on one range, and an incremental backup had the nodes hash all history.

## Who touches the store

| Option | |
|---|---|
| Nodes write to whatever URL they are given | A path that only the command's machine has would scatter the backup over private disks. An auditor could make a node write anywhere, with the node's credentials |
| The command sends its credentials, or signed URLs | Secrets spread to 400 machines, or an auditor chooses which host a node calls. Neither helps a directory |
| Nodes make the files, and send them to the command | It needs no trust, but 6 TB then pass one network card, and messages of 8 MB pass budgets that are made for clients |
| `--shard I/N` on several commands | The operator becomes the scheduler, and all data still crosses the network twice |
| **Nodes use only their own `backup_places`, and the command does the rest** | Every command of 0.1.0 works as it did, and a node gains no power by default |

Only the last was built. Three checks keep a backup from being scattered. A node must find the job's claim, whose name is a 128-bit secret, before each write. The command reads the last byte of each file that a node reports.
And it lists the folder before it writes the manifest. The claim also shows that the caller can write there itself, so a node lends it nothing.

Making the command the worker of last resort removed more code than it added. A node's errors need no types on the wire, since they are only shown: a damaged file fails on three nodes, and then in the command, whose error counts.
A node need not outlast an outage either, which is right, since it may be the one that is cut off.

## Resuming a backup

| Option | |
|---|---|
| Finish it at its old timestamp | A backup promises all that was acknowledged before the command began. Users' keys may also be gone by then |
| Finish it, and add a layer | The operator asked for a full backup, and the manual lets them delete every older folder. That would delete the base |
| The same, under a flag `--resume` | A scheduler that runs the same command again would never resume |
| **A new backup adopts the finished files** | One folder, a fresh moment, and no need to know whether the old job is dead |

Adopting costs a hard link or a copy within the bucket for each file, and in a bucket the room is taken twice until the old folder is deleted. Reading back and comparing are done again in full, so nothing rests on a checkpoint being right.

## Resuming a restore

The repository may be read-only, so progress must be in the cluster. A range's layer number could have counted files, but a range refuses a layer that it has left, so every step would be a barrier for all nodes.
Instead all files go into one layer, which also spares a walk over all ranges for each of `--follow`'s thousands of layers. One row in the directory's range says how many files, from the first on, are loaded.
Nothing rests on that either: the checksum comes before any range opens.

## A layer that costs what has changed

The checksum is a sum, so a layer can compare only its own span of time. But the full comparison also showed that the layers below were of this history. A cluster's name nearly shows that, except that copies of `tallydb dev` share one.
So a manifest names the chain's last write. The cluster must have that write, and after it exactly the new layer. A copy that went its own way either lacks the write, or has one of its own after it.
Comparing the last non-empty layer again would also do, but that may be the full backup.

What is lost: a layer does not notice that the cluster or its archive has lost old history. A full backup does.

Users' keys were copied whole in every layer. Now a layer has only their new versions, while the nodes still have those. A restore must still load just one version of each key, so the command gathers which keys were rewritten, and gives each task those within its file's bounds.

One task for each range would make 16,000 files for each layer of 8,000 ranges. So a task begins with all the ranges that one node leads, and whenever it fills a file, what is left is halved.

## Parts hold the engine's pages

The first version kept the parts of format 9: one list of items, from one scan for versions and another for records. A profile showed no single hot spot, only items being built, encoded and compressed, at 75 bytes or so each where the engine has 17.
Now one scan, `ScanKind::History`, merges the runs into pages as a compaction does, and a part is those pages. That alone took a backup of 18.8 million items from 696 MB to 309, which is the size of the store.
Its own gain in time was not measured on a quiet machine. The price is that the page codec is now a format of backups too, as it already was of logs and disks.

## Splitting first

The pass that checks the files also samples where their bytes lie, so backups of format 9 are split for too. Three things were wrong at first.

- **Placement undid the scatter.** It saw ranges that were full and ranges that were still empty, and had about a third of 55 between cells when the load ended. It now leaves a shut range alone, unless that outgrows a third of `split_bytes`.
- **Cuts were only at keys.** The standard mix's merchant has about a tenth of all items in one row, which at 3 TB would all have gone to one cell. A long history is now cut just below a version, as a split by size does.
- **An operator's split is pinned,** and a restore would have left thousands for good. So it has an order of its own, which works only on shut ranges.

A move of an empty range takes 1.1 s, for a reason that was not found, and a range needs five. So scattering takes about 8 s on 15 nodes or on 25.

## Measured

    benchmarks/backup.py target/release/tallydb --nodes 5 --cores 5 --transfers 6000000
    benchmarks/backup.py target/release/tallydb --nodes 25 --cores 25 --transfers 30000000

Release builds on one idle machine of 32 virtual cores, three runs of each, in turn with 124bf988. The nodes had 1,024 MiB, and were held to one core each on average, which they used up. The command was not held.
Backups and the restored cluster were in memory. Five nodes stored 320 MB of the standard mix, and 25 stored 1,630. Each restore passed its checksum, and gave its source's audit.

| | 124bf988, 5 nodes | 5 nodes | 25 nodes |
|---|---|---|---|
| Backup, MB of the store a second | 16 to 20 | 91 to 92 | 306 to 377 |
| The same for each second of all processes' CPU | 6.7 to 9.4 | 21 to 22 | 14 to 18 |
| Restore, MB a second | 11 to 12 | 21 to 23 | 53 to 56 |
| The same for each second of CPU | 3.5 to 4.1 | 4.6 to 5.2 | 3.1 to 3.3 |
| The command's CPU in either, s | 15 to 18 | 0.1 | 0.4 to 0.7 |
| An empty layer, s | 1.24 to 1.56 | 0.28, 0.41, 0.44 | 0.34 to 0.36 |
| The same with a ninth of the history | | 0.27 | |

We wanted 25 MB/s of backup and 15 of restore for each core, four times as much of both on 25 nodes, and an empty layer within 1.5 times. **Most of that was missed.**

- A backup made 18 MB/s for each core. Copying is now a little over a third of its time. Reading back and the cluster's checksum are the rest, and each builds every item in order to hash it. Hashing entries in place is the next step.
- A restore made 4.5. Five replicas each log, sort and flush every item, so 23 MB/s a core are written. Handing replicas finished runs, as a snapshot does, would avoid most of that. It was not built.
- 25 nodes were 3.4 to 4.1 times as fast at a backup, and 2.4 to 2.6 at a restore. The machine had no CPU to spare, and the same work took a seventh to a half more of it. The scatter was a quarter of that restore.
- An empty layer took 1.0 times as long in the run that made the data, and 1.55 and 1.65 times in the two that had just restarted the nodes. Why was not looked into.

On a shared machine, five nodes on ten cores took 20,000 transfers a second with reads, three times for 6 s, in turn with and without full backups running back to back. The median was 15 to 17 ms with them, and 12 to 16 without.
The p99 was 41 to 44 ms, and 34 to 87, so noise hid any cost there. No transfer failed.

Not measured: separate machines, and a real S3.

## Attempts to break it

A reader who had not written it found bugs [236](bugs/bug-236-backup-tasks-beyond-their-place.md) and [237](bugs/bug-237-half-written-file-hides-a-backup.md). These found nothing, in one run each, on about 5,000 items in directories:

- Release 0.1.0 began two chains on three nodes with an archive, one of them self-contained. After the upgrade came layers and a follower, under a load of names, tags, references and ids of 128 bytes, dates and adjustments.
  Meanwhile there were three splits, a merge, a closed period, a killed node, a new full backup, and two layers at once. Both places were restored, and one also to a moment in the middle.
  Each had its source's feed and digest, and every transfer that was acknowledged by then. One name, tag, hold and balance by date, and the closed period, were the same too.
- A missing, swapped, flipped or short part, a missing layer, a swapped manifest and a missing one were each refused with exit code 3.
- Of two restores at once into a secure cluster, one was refused and the other finished. That cluster could add layers to the chain, and one that was restored to an earlier moment could not.
