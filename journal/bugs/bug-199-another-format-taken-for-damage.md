# Bug 199: bytes of another format made every node set its store aside

Found by: a review of the design, and shown on real processes.

## How it showed

Commit a43527c5 and release 0.1.0 both call their disks format 9, but a range's state, the store's record and some commands changed between them. Started on the
earlier build's disks, five nodes of five set their stores aside. Moved back, the stores were refused even by the earlier build. [Bug 169](bug-169-one-format-two-encodings.md)
was the same accident. Its fix raised the number, and left the cause.

## Cause

Two, and either would have been harmless alone.

1. `wire::Malformed` became `Error::Corrupt`. But nothing is decoded until it has passed its checksum, so such bytes are exactly what somebody wrote.
2. On `Corrupt`, a start set the store aside without asking whether its ranges could spare it, though `docs/promises.md` said that it always asks. That is right for one bad disk, and the worst
   thing to do when the cause is shared: a wrong binary, a script that ran on every machine, a bad copy of all volumes.

## Fix

**Another format is not damage.** It is `Error::UnknownFormat`, for a manifest, a run's root, index, filter or page, an index of ids, a snapshot's chunk, the log's metadata, a state and
the store's records. The node says so and stops. No replica is marked as damaged, and no store as suspect.

**A start looks before it writes.** Opening a store repairs it and syncs a batch, and an upgrade marks the data dir for good. So `check_formats` first reads the engine's manifest, through a read-only
RocksDB, and the log's files, with the parser that the salvage already had. An upgrade reads all the log's files, and any other start the newest.

**Every path that gives something up** was then read:

| Path | Before | Now |
|---|---|---|
| Any `Corrupt` at a start, such as a log and an engine of two clusters | The store was set aside | Only if every range is served without it. Otherwise the node keeps it, and tries again |
| An engine that cannot be opened | The engine was set aside | Likewise, with the whole store |
| Both `identity` files lost | The store was set aside | Likewise. An operator can vouch for it, by renaming `identity.proposed` |
| The file `corrupt`, which 0.1.0 left for a lone voter that had forked | The store was set aside | Likewise |
| Two starts that meet a bad sector; corruption in a write or a flush | It asked | Unchanged |
| A log that cannot be opened | Salvaged | Unchanged. All that can be read stays in use, and the old files are kept |
| A damaged page or entry | The replica stays until its replacement is on the disk | Unchanged |
| A store of format 9 that was initialised and never founded | Emptied | Unchanged. It has served nobody |
| A log's folder that has only its mirror left | The mirror is deleted | Unchanged. Somebody has emptied that folder |

## Options

- *Exit when the ranges cannot spare the store,* as after a bad sector. But the question also fails in a mere election or partition, and a node that used to repair itself would then stay down under no
  supervisor. So it runs its program afresh, every three to eight seconds. That also notices a store that has been mended. A node with no other seed exits.
- *Ask a weaker question, which a blackout could answer:* whether all but two nodes are running. A running node may be an empty one, so that does not show that the store can be spared. Rejected on paper.
- *Keep the log when only the engine goes.* It was kept for the case of a majority, which now gives up nothing. When every range is served without the node, its log has nothing that is needed.

## Test

`crates/core/storage/tests/formats.rs` makes each block of an engine foreign in turn, and a chunk, and an entry's changes. `crates/tallydb/tests/fixtures/kept.rs` runs real nodes:
five with five kinds of foreign bytes change no file; five that all lose their engines' manifests, or their `identity` files, keep their stores and serve every old answer once those are back; two
are set aside only once the other three serve. All eight tests failed without the fix.

## Cost

- A node with a store that it cannot open rejoins at least 3 s later. In a blackout it waits for the others, which wait for it, until an operator moves its store away.
- A page that bad memory spoiled *before* its checksum was made now stops its node, where a peer would have replaced the replica. The runbook says to replace such a node.
- Pages, and commands that fill several entries, are not read by the first look. If only those are foreign, the node stops when it meets them, after it has written to its store and marked its data dir.

## Attempts to break it

Five nodes were started on disks that 0.1.0 had written. They served the books, and set no store aside. Foreign bytes were not tried again beyond the tests above.
