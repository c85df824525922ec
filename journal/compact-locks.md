# Logging locks in a third of the bytes

**Decision.** Remove a lock by its age, add a lock with only what differs from the one before it, and log a lock again only if it lasts.

**Status.** In use.

**Prior art.** Prefix compression of keys, as in LevelDB's blocks. Truncating a log at the oldest record still needed, as in ARIES (Mohan et al., 1992).

## The problem

A transfer logged 513 bytes on each of five replicas, and 62% of that was intents and staging records, which matter for a few milliseconds: 256 bytes
of changes to them, and 62 of checkpoints. The transfer's id was spelled out four times in those changes, and timestamps took nine bytes each. At 200,000 transfers a second
the disk would have been the limit.

## The options

| Option | Bytes of locks for a transfer | |
|---|---|---|
| Each change stands alone, with regular checkpoints | about 320 | As it was |
| **Each segment stands alone, and followers drop the spent ones** | **99, with the entries' headers** | Chosen |
| The same, with hexadecimal ids packed | about 82, by arithmetic | [Built later](packing-once.md). It helps only some clients' ids |
| Versions and records name the intents that they come from | 84 for the *whole* log, in a sketch | [Built later](implied-changes.md) |

The last would make all five replicas decode every lock and keep a table of them, on the thread that limits throughput. As it is, a follower still
does not look inside a segment.

The figures are from the harness of [memory-layout.md](memory-layout.md), with ids of 16 characters and about ten transfers to an entry. The whole log went from
521 bytes a transfer to 300, and to 161 once versions and records were logged as pages. A quiet range, with one transfer to an entry, gains less, since a segment's first
key and timestamp are written in full.

## Details that matter

- **No lock's number is in the log.** A removal says how many locks ago its lock was added. So a follower can drop old segments without renumbering,
  and a removal that reaches back beyond the first segment is of a lock that went with its own.
- **So segments of two ranges cannot just be joined:** the right range's old removals would hit the left range's locks. A merge encodes the right range's locks afresh.
- **Checkpoints remain,** for a lock that is in doubt while others come and go. One is due when followers keep over 240 bytes for each current lock, and
  at least twice the oldest segment, which bounds the leader's work if locks are large.

## A second round

At 350,000 transfers a second, five nodes on one machine are limited by its disk, and the log with its mirror is over half of what they write. By a count of the fields, locks were still 79 of a transfer's 153 logged bytes. They now leave out more:

| What | Bytes saved for a transfer, by that count |
|---|---|
| A row that differs from the last only in its account is named by that: as the id's own, by its place in the memo, or as a difference | 11 |
| A timestamp counts slots since the same coordinator's last, and an incarnation is named once in a segment | 4 |
| The payer is cut out of the memo | 3 |
| A plain addition, and a small count of rows, lie in the flags | 3 |
| A removal names its lock by the one removed before it | 2 |

Measured together, at 200,000 a second on a million accounts in 64 ranges, a node's log thread wrote 257 bytes for a transfer, to both copies, against 307. Each is one run, with every answer checked.
That build also proposed every 3.5 ms and not every 3, which by arithmetic is about 5 of the 50 bytes. A segment begins with a byte that no segment of format 9 can, so a range may hold both kinds.

Only keys of up to 16 bytes get the short forms, because the limit on a range's locks counts their encoded bytes, and must go on bounding their memory.

**Not built:** parity in place of the mirror, for large batches. A quarter's worth would save about 95 bytes more. But a start tells a torn batch from a damaged one by the unwritten space in either copy,
so a mirror with gaps needs [that proof](one-round-of-syncs.md) made again. It would also repair less.
