# A change feed with no log of its own

**Decision.** The feed scans every range for the commits in a window of time, and sorts them. Its cursor is a timestamp.

**Status.** The cursor, the order and catching up are in use. A consumer that has caught up now [gets pushes](pushed-feed.md).

**Prior art.** CockroachDB's changefeeds and their resolved timestamps; Spanner's change streams; the low watermarks of Akidau et al., "MillWheel" (2013).

## The problem

Nothing could get data out but a full scan. Spanner and CockroachDB order their feeds only for each key, which leaves a ledger's consumer to put
a transfer's legs together again.

## Options

Only the last was built.

| | Why not |
|---|---|
| Each leaseholder pushes what it applies, as CockroachDB's rangefeeds do | It is work on the node's thread, which is the first to run out. It needs a queue for each consumer, a way to follow splits, and scans as well for anyone who falls behind |
| Read the Raft logs | They are truncated, and are in order of log, not of timestamp |
| Write each commit a second time, under its timestamp | More bytes for every transfer, for good, whether or not anybody reads them |
| **Scan windows of time** | History is already [stored by time](history-by-time.md), and a scan already waits for the safe time and for its fence |

## What took thought

- **What to scan.** A transfer's record has all its legs and lies in one place, so the feed reads records, and never has to join legs. Opening an account
  leaves no record, only a version with no cause. One kind of scan returns both, and leaves the legs' versions and the declines at the node.
- **Catching up.** An epoch is sorted by key, so a scan of any window decodes all of it. With 9 million transfers stored, a page of 100 from the past took a node
  0.38 s of CPU. An index by time in each run would cure that, but would cost every transfer some bytes for good, and every change a page read. Instead the consumer's
  side reads up to 64 MiB ahead, so that one pass serves half a million changes. HTTP has no connection to keep that in, so a gateway parks it under its cursor.
- **How long a window may be** is not known until it has been scanned. Starting again with a shorter one would waste the pass. So a full window drops its newest third,
  and the scan goes on from the same key with an earlier end.
- **No query takes long.** A narrow scan finds little, so it never filled a page and never stopped. It now also stops after 16 sections of any run.
- **When to ask.** A scan of the present waits for the next safe time, and the next scan cannot start meanwhile. Asking for a moment 160 ms ago, twenty times a second, never waits.

## Measured

These are of a release build, on six cores of a busy machine, which the nodes shared with the load and the consumer. The table has single runs.

| One node, 10 million changes, read from the beginning | Changes a second | The node's CPU for each |
|---|---|---|
| `tallydb feed`, which is the Rust client | 593,000 | 1.1 µs |
| HTTP, 10,000 to a page (the first 6.5 million) | 539,000 | 2.6 µs |
| HTTP, 1,000 to a page (the first 4 million) | 508,000 | 2.7 µs |

Five nodes then took the standard mix at 20,000 transfers a second, three times with `tallydb bench --feed grpc` and three times without. The stream was behind by
213 ms at the median and by 286 to 300 ms at p99, and read the run again at 551,000 to 718,000 changes a second. Its cost to the transfers was lost in the noise: the
nodes took 140 to 192 µs of CPU for a transfer with the feed, and 147 to 199 without.

The lag cannot fall much further this way. A range's floor trails the clock by 50 ms, and its safe time is published every 100 ms.

## What went wrong

- **I expected a lag of 200 ms, and the median was 300.** The router sent scans to whichever replica it took for the leader. A follower waited a heartbeat longer and then
  answered, so the router never learnt better. A follower now redirects a scan of the feed's that it cannot answer yet.
- **Passing over legs' versions inside each run's cursor was quicker, and wrong.** It also passed over tombstones, so what they hid showed through. The test against the engine's
  model found it. The filter now comes after the merge.
- **The feed began at the beginning of the books, and missed commits below it.** See [bugs.md](bugs/early.md#found-by-the-change-feed).

## Left as it is

- A consumer costs a scan of each of its ranges twenty times a second, or ten while nothing changes, even of ranges that nobody writes to. Consumers share no scans.
- While catching up, the nodes decode an epoch once for each window. The more nodes write at once, the shorter a window is, so in a large cluster divide the feed by accounts.
