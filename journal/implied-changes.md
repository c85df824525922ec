# Versions and records that their locks imply

**Decision.** The log no longer spells out a plain version or record. The removal of its lock carries the few bytes that the lock lacks, and each replica's engine writer works the change out.

**Status.** In use, though [a tape](cheap-changes.md) now carries the segments to the engine. It is the last option of [compact-locks.md](compact-locks.md), which was then left out for its cost to followers.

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

Smaller entries gain less, since a segment's first id, timestamp and row are written in full: 67.8 bytes at 200,000 a second, and 132.6 at 100,000 a second in 640 ranges.

On real nodes it was timed by itself against e2c73d36, on a quiet machine: five nodes at 200,000 a second for 18 s, alternating, with the old log, no LTO and every answer checked. There were three runs before and two after.

| For a transfer | Before | After |
|---|---|---|
| Bytes that a replica wrote | 669, 667, 688 | 435, 437 |
| Server CPU, µs | 76.5, 74.7, 75.1 | 68.9, 72.3 |
| Of that, the tenures' threads | 8.9 | 7.6 |
| The engines' writers | 5.3 | 6.8 |

## What it costs elsewhere

The engine's writer decodes 3.1 locks and as many removals for a transfer, where it decoded 3.1 entries of a page. It also reads the few segments before each batch a second time.
I had guessed at under 1 µs for five replicas, and it was 1.5. The first decoder returned each intent with a whole key and action. Keeping those out of the plain path took it from 2,918 instructions
for a transfer to 2,235 under callgrind, and from about 880 ns to 660 with both builds on one busy core. Prefetching the next segments was added too, and the harness could not tell its gain.
A range's size and the engine's backlog now count an estimate of the implied bytes, which the redo carries.
