# Disks that fill

## The problem

A node whose disk filled stopped, and stopped again at each start. Nodes hold the same data, so they fill together. With all five disks full for 12 s,
83,969 transfers and 462,433 reads failed, and nothing was served until 11 s after room was made. Free space went only to the metrics.

Refusing writes is not enough, because **a read writes too.** A strong read needs a ceiling in the range's log, an audit needs a fence there, and a failover
needs votes and an `Open`. Each is tiny, but costs a batch of 4 KiB in each copy of the log, and the log is truncated only after the engine has flushed a new manifest.
So a full node must go on writing a little, for as long as it takes an operator to come.

## The design

**The reserve is a file that the node holds** (`system/src/reserve.rs`), one on each volume that its store uses. A write that fails for want of space
shortens that file by about what it needs, and is tried again. The node takes the space back as soon as it can. Compactions and the copy guard must leave half of the reserve,
and the engine's flushes three eighths. The rest is the log's.

**A node is full** once its free space, with what it holds, is no more than the reserve. It has room again at a quarter more. Its reserve is *scarce* once three quarters are gone
(`node/src/room.rs`). It says which with every promise of a lease.

**Each leader judges its range** (`range/src/leader/room.rs`):

| The voters that have room | Full followers | New writes |
|---|---|---|
| could commit by themselves | are *excused*, and take no entries | go on |
| could not | take entries, unless they are far behind those that can commit | are refused, but for changes to an account's state or limit |
| could not, and a commit needs one whose reserve is scarce | likewise | are all refused |

A follower takes entries until its leader has excused it, and not the other way round. So disks that fill in the same instant stall no commit.
A full leader passes its lease to a voter with room, if there is one. The directory's range is small, and is never held back. So tokens, orders and the action log go on.

**The refusal is made where an attempt would start,** after the look-up of the id (`txn/src/coordinator.rs`), and where an intent would be admitted, after the check for a repeated prepare.
So a retry gets its record, a copy joins the attempt under way, and recoveries and decisions go on. The refusal logs nothing. The router already turns any refusal
into `outcome_unknown` while an earlier copy is unanswered.

**A full node frees what it can.** It flushes its engine, truncates its log, and removes the log's free files. A compaction starts only if it fits.

## Options that lost

- **A threshold alone.** Another program takes the last gigabyte in one `fallocate`.
- **Deleting the whole file when the disk fills,** as the runbook's ballast did. A program that is still writing takes all of it.
- **A fixed reserve.** A busy node must flush up to 160 MiB before it can truncate its log, and fifty idle nodes of a lab would hold that fifty times. The log has
  two copies of all that is not flushed, so a share of the store's size covers the flush: 16 MiB and half of the store, up to 1 GiB and an eighth of the volume.
- **Refusing at admission.** It cannot tell a retry from a new write. Turning the commit into a `Find` can, but "not found" is fenced by a log entry, so the refused load would keep the log busy.
- **Marking a full node unfit.** When all are full none could pass on a lease, so no replica could leave its leader, and a graceful stop would wait for an election.
- **Reads that rest on the lease alone while disks are full.** That gives up the promise that holds whatever clocks say.
- **RocksDB's own recovery from a full disk.** It waits for a whole write buffer of free space, over 64 MiB, and looks every 5 s. Its C interface has no `Resume`. So the engine opens RocksDB again.

## What went wrong on the way

- **Leases shuffled when all disks filled at once.** Each leader knew of its own disk first, and passed its lease to a follower that had yet to say the same. In the simulator that left 5 of 200
  transfers in doubt for good: their first copies were interrupted, and a refusal of the second proves nothing about the first. A full node now keeps its leases for 400 ms.
- **A program that keeps taking space beats RocksDB every time.** The first version doubled what it gave at each failure, and let the engine have nearly all. A loop that called `fallocate` every 5 ms then
  took the whole reserve within seconds, and nodes died in 2 of 3 runs. RocksDB makes its own files and fills them over milliseconds, so space cannot be handed to it. Now the engine may take
  only half of the reserve and then waits, RocksDB is opened read-only if opening finds no room, and the log goes on without the engine by copying its few live entries forward.
- **What is still lost to such a program:** a node whose machine has rebooted must flush its new store id before it serves, so it waits until the program stops.
- **A compaction could starve the flush.** Found by reading: one that began before the disk filled could take most of the reserve, and its commit waits for the flush that needs the rest. It now gets none.
- **I expected a full node to stay full.** It often frees more of its own log than the mark, and takes writes again for a while. The runbook's step has to fill the disk more than once.
- **Unexplained:** in 1 of 12 runs of `stolen`, on a machine with a load average over 40, three reads were refused as `overloaded`, with no full disk, just after a failed sync of RocksDB's manifest. That run kept no logs.
  Opening RocksDB again holds up the engine's reads, so its duration is now logged. Three more of those runs really filled their volumes of 256 MiB, which that case does not expect, so it has larger ones.

## Results

`tests/faults/serving_when_full.py`, on a debug build and a busy machine. Clients read all 200 accounts throughout, and every balance is checked at the end.

| Part | Reads that failed | Reserve left | Writes resumed after |
|---|---|---|---|
| No reserve | All, once the nodes had stopped | | |
| `sudden`, twice: ext4, a killed leaseholder, and a blackout | 0 of 3,551 | 59%, 85% | 0.24 s, 0.13 s |
| `greedy`, twice | 0 of 1,907 | 37%, 16% | 0.12 s, 0.21 s |
| `mirror`, twice | 0 of 3,247 | 88% | 0.02 s, 0.01 s |
| `gradual`, twice | 0 of 1,448 | | 0.14 s, 0.26 s |

250 seeds with disks that were mostly full, among crashes, blackouts, moves, splits and merges, all passed. The cost to speed was not measured. It is one comparison for each Raft message, attempt and intent,
a shared lock for each block that the engine reads from RocksDB, and one `statvfs` for each of its appends and ten a second besides.

Not tried: XFS, ZFS and btrfs, quotas, a node that is not root on an ext4 that root has filled, and a node that is full for hours.
