# Many holds on one account

**Decision.** Beyond 16 holds, an account's versions keep a summary of its reservations and a log of changes to them, with a rolling checkpoint. The leaseholder has an index in memory,
which anyone can rebuild from the account's recent history. **Status:** in use. **Prior art:** fuzzy checkpoints in a redo log, and the cleaner of a log-structured file system, which copies what is live to the log's head.

## The problem

Each version [listed all holds in force](holds.md). A card programme's pool is debited by every authorisation. With 900 holds standing, its transfers fell from 21,400 a second to 1,600, each write stored 24 KB,
and the 1,025th hold was declined. Such a pool has 100,000.

What makes it hard is that expiry writes nothing. What is available at *t* is a step function with a step for each hold, so no small version can tell it for all later *t*. Either a writer refreshes the version in time, or a reader fetches more.

## Options

Only the last was built.

| Option | Why not, or at what cost |
|---|---|
| No list on accounts that may go negative | `available` would be wrong there, and a prefunded pool gains nothing |
| A row for each hold, in any range | A void must know what is left, so it becomes a read and then a write. A debit that needs expired money must first run a sweep across ranges |
| Such rows beside the account, never split from it | Their history could not be cut off as the account's is, so the range would grow for ever. Every scan would have to skip them |
| Keep them among the range's locks, and have the leaseholder write each expiry | Readers need no change, which is its charm. But the locks are saved with the range's state, 3 MB each time. The safe time must wait for each expiry, and a restore must rebuild them for any moment |
| A persistent tree whose nodes lie in versions | A read takes a logarithmic number of look-ups, but each hold writes a path of nodes, and live nodes drift into the archive |
| **A summary, and a log in the account's own history** | A reader who falls between an expiry and the next write, and is not at the leaseholder, reads about one version for each hold |

The history won because everything already carries it. Merges, snapshots, backups, restores to a moment and recovery needed no change, and nor did the transactions that clients build.
I thought the same of splits and the archive, which was [bug 220](bugs/bug-220-holds-needed-the-archive.md).

## What shaped it

**Intents must settle with no index.** A new leaseholder inherits captures. If they waited for a rebuild, and that for the archive, the whole range's safe time would stop. But a capture does not say how much of its hold was left.
I first meant to store that in the intent, which format 9's intents lack. Instead the summary is allowed to be an upper bound. That is enough to admit a debit, and a refusal waits for the index.

**Repeat in batches.** Repeating one reservation in every version would make each version's row differ from the last. Repeating 64 in every 64th leaves the others equal, and a page stores an unchanged row in no bytes at all.

**Format 9** needs no conversion. Its list is one of the new encoding's variants, and the first write to a row with more than 16 notes them all, once.

## Measured

Three nodes on 16 cores of a shared machine, an optimised build without LTO, HTTP batches of 500. Two funded accounts took turns, with 150,000 transfers in each run, and all committed.

| Holds in force | Transfers a second | Bytes written for each, on one node |
|---|---|---|
| None | 106,000; 104,000; 112,000 | 179; 205; 150 |
| 100,000 | 98,000; 103,000; 106,000 | 198; 228; 182 |

Placing the 100,000 took 9 s, from Python. A capture took 21 ms, and the first after each of three lease moves 47 to 56 ms, which is the rebuild. A page of the listing took 358 ms, since the gateway rebuilds an index of its own for each.

## Left

A request that asks the leaseholder's index would make a page of the listing cheap. Indexes share [a budget](bugs/bug-385-indexes-of-holds.md), and a row with no room for one [searches its history](bugs/bug-409-pools-wait-too-long.md) instead.
A split drops the index with its tenure, so captures on a busy pool wait for a rebuild each time.

## Checking it

A unit test runs 60,000 random changes against a plain list, with ties, lost indexes, and rebuilds that race writes. Half of the simulator's seeds list only one reservation in a row, so their ordinary holds go through summaries and rebuilds under every fault.

## Attempts to break it

Five real nodes had three accounts with 200 to 420 holds each in force. Twelve clients placed, voided and captured holds, in part too, and sent atomic batches, while other holds expired.
After each step below, a model was compared with present and past balances (also a nanosecond before an expiry), the listings of holds and accounts, statements with `after`, the feed's holds, and SQL's
`accounts`, `entries`, `holds` and `hold_legs`. Audits had to balance. After most steps it also checked a debit of all that was available, and one of a cent more.

- An upgrade of 0.1.0's disks, and a freeze.
- Eviction to the archive, and then two splits, a merge, a wiped node that took the leases, and a move to a new node.
- A restart with the archive taken away, after which only the present was read, and a recovery after four disks were lost.
- Restores of a backup that names the archive's files, of an incremental one to an earlier moment, and of 0.1.0's.

Nothing was wrong. An account with 30 holds could not be closed until they had expired. One SQL count was 30 above the model's, which left that account out.
No step ran during writes, and no range was large enough to split by size. Reading the code found [bug 221](bugs/bug-221-a-read-counted-later-holds.md).
