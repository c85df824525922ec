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
