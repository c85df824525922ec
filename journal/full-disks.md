# Disks that fill

## The problem

A node whose disk filled stopped, and stopped again at each start. Nodes hold the same data, so they fill together. With all five disks full for 12 s,
83,969 transfers and 462,433 reads failed, and nothing was served until 11 s after room was made. Free space went only to the metrics.

Refusing writes is not enough, because **a read writes too.** A strong read needs a ceiling in the range's log, an audit needs a fence there, and a failover
needs votes and an `Open`. Each is tiny, but costs a batch of 4 KiB in each copy of the log, and the log is truncated only after the engine has flushed a new manifest.
So a full node must go on writing a little, for as long as it takes an operator to come.

## The design

**The reserve is a file that the node holds** (`system/src/reserve.rs`), one on each volume that its store uses. A write that fails for want of space
shortens that file by about what it needs, and is tried again. The node takes the space back as soon as it can. A program that goes on filling the volume
therefore gets only what the node gave up in that instant.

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
