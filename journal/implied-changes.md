# Versions and records that their locks imply

**Decision.** The log no longer spells out a plain version or record. The removal of its lock carries the few bytes that the lock lacks, and each replica's engine writer works the change out.

**Status.** In use. It is the last option of [compact-locks.md](compact-locks.md), which was then left out for its cost to followers.

**Prior art.** Logical logging; a commit record that names its prepare record, as in any two-phase commit.

## The problem

A transfer of the standard mix logged 115 bytes: 52 of locks and their removals, 23 of its record and 40 of its versions. The log is kept twice, and the disk limited the rate.
All that a version adds to its intent is a total, and sometimes a later timestamp. A record adds only that timestamp to its staging record.

## Options

| Option | Bytes for a transfer | |
|---|---|---|
| Compress each entry against the last few | About 90, by a count of the repeated ids | Not built. It finds ids again, but not amounts or timestamps, which lie in other encodings |
| Name a lock by its place in a segment's bytes, so that it can be read alone | About 71, by a count of the fields | Not built. A lock that stands alone cannot be a difference from its neighbour, and its removal would be logged twice |
| Every replica keeps a table of decoded locks | As below | Not built. That is work for the node's thread, and state that splits, merges, snapshots and restarts must all rebuild |
| **An outcome for each removal, decoded by the engine's writer** | **63.7** | Chosen |

Segments are as they were, and so is a range's state. So nothing changed for splits, merges, snapshots or a new tenure. When a replica applies a redo, it only notes the segments that the redo needs.
The engine's writer reads them once for each batch, and adds the changes as packed entries, with no page in between. A recovery's replay goes through the same code.

A version is still spelled out if it is tied, is not a plain addition, or has a key of over 16 bytes or a row of over 128. So is a decline, the record of a transfer within one range, and any change
whose lock was inherited or is more than 64 segments old. That last rule bounds what a replica reads for one redo, and keeps the segments of format 9 out of it.

## Measured

`crates/core/txn/examples/tenures.rs` runs the standard mix through real tenures: 500,000 transfers a second on 5 million accounts in 64 ranges, for 2 s of virtual time. Bytes include each command's header.

| | Bytes for a transfer |
|---|---|
| Implied | 63.7 |
| Implied, with balances between a thousand and a billion | 65.7 |

A total is stored as a difference from the last one, and the benchmark's accounts all begin with the same balance. That flatters it by the two bytes in the last row.

## What it costs elsewhere

The engine's writer decodes 3.1 locks and as many removals for a transfer, where it decoded 3.1 entries of a page. It also reads the few segments before each batch a second time.
A range's size and the engine's backlog now count an estimate of the implied bytes, which the redo carries.
