# General transactions, and collecting old versions

**Decision.** Transactions read a snapshot and are validated at commit. Scanned spans are read again to rule out phantoms. Old versions are collected through each range's log.

**Status.** In use.

**Prior art.** Kung and Robinson, "On Optimistic Methods for Concurrency Control" (1981); CockroachDB's read refresh; Kingsbury and Alvaro, "Elle" (2020).

## The problem

The core had one-shot transactions with conditions on single rows, and kept every version. Users need to read first and
decide then, to scan with no phantoms, and to get their disk back. A plain transfer must not pay for any of it.

## Locks, or checking at commit

Locks held between a client's calls need sessions, expiry and a way through failover, and a stalled client holds others
up. Checking at commit needs none of that, and is three stateless calls over gRPC. So reads are at a snapshot, and each
key that was got becomes a condition, `Unchanged`, on an ordinary intent. That commits in one round, as a transfer does.

## Phantoms

Only the last of these was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| An intent on a span | Splits must cut it, merges join it, recovery find its pieces, and every write look for one. |
| A guard row for each prefix, which inserts add to | It needs no new code, but any insert under the prefix conflicts with any scan of it. |
| Reading the span again, with the scans that audits use | They wait for the safe time, which stays below the transaction's own intents. It would wait for itself. |
| **Reading the span again at the leaseholder** | |

Once every row is prepared the commit timestamp is known, and the coordinator asks each range under the span when it last
changed. That is a read, so it raises the range's floor and leaves nothing else behind. Splits, merges and failover needed
no new code for it. The price is a second round, during which the intents are held through commit wait: 34 ms against 14 ms
in the simulator, with a scan over four ranges. Such an attempt logs no claim, since a successor that found every intent
in place would otherwise commit it unchecked.

## A conflict is final, and leaves no record

Recording it would use up a transfer's id. But with no record, a copy of the commit that was held up in the network could
succeed after the client had been told "conflict" and had run its closure again. So a conflict is reported only for a fact
that cannot become untrue: a version newer than the snapshot, or a horizon above it. An undecided intent is waited for.
Comparing values, or "still absent", would not do, since a key can change back.

For the same reason a transfer that has reads with it is declined only after every other vote is in. Otherwise a late copy
of a stale commit could record a decline.

## The pause after a conflict

It is random, up to a limit that doubles from 2 ms. Simulated: 64 clients, ten transactions each, at most 200 runs.

| Longest pause | One counter: runs, mean and most | Get three keys in three ranges, put one: runs | Gave up | All done in |
|---|---|---|---|---|
| 2 ms | 27.0, 150 | 31.1, 200 | 64 of 640 | 53 s |
| 250 ms | 8.7, 42 | 23.8, 165 | 0 | 45 s |
| **1 s** | 5.1, 25 | 8.0, 39 | 0 | 21 s |

The counter took 9.1 to 9.3 s with all three. I had chosen 250 ms, from the counter alone. The price of a second is the
unluckiest client: 8.8 s on the counter, against 5.4 s.

## Collection

A compaction filter in RocksDB would cost no log entries, but the simulator could not run it. My first design kept the
horizon in each engine. It fails on the point above: a commit that is too old for one replica could pass on the next
leaseholder. So the horizon is part of a range's replicated state, and the leaseholder logs each version that is to go.
Followers delete blindly, as they write. It costs a small log item for each version, and a pass over the users' history
four times in a window. Two things followed:

- A user's history is never cut between ranges. The older part could not tell what hides it, and would come back to life
  when the newer part dropped a deletion.
- A checksum covers only the version of such a row that is visible at its timestamp, since replicas collect at different
  moments.

On a lab with a window of 5 s, 267 transactions of a megabyte overwrote 30 keys. One node's engine took 241 MB when they
ended, and 12 MB a minute later.

Records are not collected. An intent in doubt may ask for one at any time, and takes a missing one for an abort.

## The cycle checker

We wanted Elle, but it is published on Clojars, which the build does not use, and its Go port could not be had
as a module. The crate `adya` is an independent Rust implementation of the same method. It is young, at 0.1.0, so
`crates/testing/workload/tests/transactions_controls.rs` and a planted phantom show that it can fail, and our own replay checks the same
histories in another way. Being Rust, it also checks every simulated run. It knows no scans, so a scan is given to it as a
read of every list that could have been in the range.

## Wrong guesses

- That the existing limits on requests would also bound bytes. They did not; see [bugs.md](bugs/early.md).
- That it did not matter if a key that was read changed just below a decline's timestamp. I saw the gap while designing
  and left it, and the replay did not look at declines. The outside check did; now both are mended.
- That every history would give the cycle checker something to say. In one seed so little committed that it found no
  dependency at all, and called that an anomaly. It now counts as nothing checked.
