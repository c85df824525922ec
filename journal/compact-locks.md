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
| Versions and records name the intents that they come from | 84 for the *whole* log, in a sketch | Not built |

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
