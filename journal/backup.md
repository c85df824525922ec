# How a restore gets the past into a cluster

**Decision.** A backup is a scan at one timestamp. A restore closes each range through that range's own log, loads old versions, and opens it again.

**Status.** In use.

**Prior art.** Backups as MVCC scans at one timestamp, with incremental layers, as in CockroachDB's `BACKUP` and TiDB's BR.

**The problem.** Everything else in TallyDB rests on the past never changing: a follower answers any read at
or below its safe time without asking anyone. A restore writes years below that. It also takes long enough to be
interrupted, and books with half their accounts must not pass for whole.

Taking the backup is the easy half. It is a scan of versions and records at one timestamp.

## Options

Only the last was built.

| | Why not |
|---|---|
| Send the transfers again | They would get new timestamps, and it would need to know every schema. |
| Write the founders' disks before they start | Simple and safe, but all data starts on the founders, and it needs a shell on each. |
| A flag in the directory that gateways check | Routing clients pass no gateway, and it would be a look-up on every call. |
| **A state in each range's own log** | It costs one comparison for each call and log entry. Splits, merges, moves and restarts carry it along with no more code. |

## What took thought

- **Is it empty?** A scan would race with writes. Instead a range is `Blank` until it applies its first write, and
  the command that shuts it does nothing if that has happened. The log decides the race.
- **A replica that misses the whole restore** would still say that yesterday's books were empty, while other
  ranges gave their balances. So a blank replica answers only while its safe time is under 2 s old, and a restore
  lets 2 s go by before it opens a range. The other way, waiting for every replica, would let one dead node stop
  a restore.
- **Late copies.** Storing a version used to make it the row's head, so a repeated batch could take a balance
  back. Now a layer marks one version of each row as the newest, the rest touch no head, and a range refuses a layer
  that it has left. Batches can then go in any order, any number of times.
- **Is this layer on the right base?** Clusters have no lasting identity that a restore would keep. But the
  checksum that compares replicas is a sum, so the layers must add up to the cluster's. The same check shows that a
  backup missed nothing, and that a restore stored everything. It costs one more scan next to the data.

The parts are the core's own encoding under LZ4, not Parquet: nothing reads them but a restore.

## Restoring to any moment

Every item has its timestamp, so a restore to an earlier moment only leaves items out, and the checksum at that moment still proves the result.
No log has to be shipped. What took thought was users' own keys, of which a backup had only the last version.

| For users' keys | |
|---|---|
| Restore them as of the backup | They would disagree with the transfers that committed together with them |
| Refuse any moment but a backup's own, if there are keys | An empty table does not show that there were none: a deleted key leaves no trace |
| Copy whatever versions a replica still has | Replicas collect at their own pace. A scan that moves to another replica can miss a deletion and find the version that it hid |
| **Copy the rows at an earlier moment, and all versions since** | Nothing above the horizon is collected, and a node refuses the scan once its start is below the horizon |

The command does not know the nodes' retention, so it halves its reach until they accept it. For a moment before that reach, the records
decide: they are kept for good, and only a general transaction's can have written keys. If none committed in between, the rows are right as they are.
A restore loads only one version of each key. With several, in no order, the new cluster's collector could remove a deletion before the version
under it had arrived.

## Measured

A debug build, on a machine with a load average near 80 on 32 cores, so the times are rough. The standard mix ran
at 8,000 transfers a second over 200,000 accounts, on five nodes.

| | Versions and records | Size | Time |
|---|---|---|---|
| Full, with a node killed half a second in | 882,839 | 21.6 MiB | 1.4 s |
| Incremental, 6 s later | 162,609 | 6.2 MiB | 1.6 s |
| Restore of three layers into three nodes | 1,392,487 | 41.0 MiB | 5.8 s |

None of the 320,000 transfers failed. A restore like it was then run with ranges splitting at 1.5 MB. The command was
killed three times, and so was each node. Audits in between were refused. It ended with 93 ranges, some of them cut within
one account's past, with the right checksum, and with all 200,004 accounts as in the source.

## What went wrong

The test that runs both engines against each other found that RocksDB's batch put a restored version *after* a
later removal of it. The removal flushed pending versions first, but did not know of the new kind.
