# The storage engine

**Decision.** RocksDB, fed sorted batches, with tiered compaction, no compression and no write-ahead log of its own.

**Status.** Replaced by [history-by-time.md](history-by-time.md). Compaction had been tuned again in [stalls.md](stalls.md).

**Prior art.** O'Neil et al., "The Log-Structured Merge-Tree" (1996); RocksDB's universal compaction.

## The problem

Every replica stores one record, two versions and two heads for each transfer. With five replicas at
150,000 transfers a second, each microsecond here costs three quarters of a core, and the one thread
that writes has 6.7 µs per transfer before it falls behind. We wanted at most 12 µs and 250 bytes
per transfer per replica, in bounded memory.

Compaction was tuned again later, for the tail: see [stalls.md](stalls.md). The figures here are from before that.

## How it was measured

    cargo run --release -p tally-storage-disk --example transfers -- --seconds 60

That opens 5 million accounts and then offers 150,000 two-leg transfers a second in batches of
100 ms, with a flush every 5 s. Payers are Zipf 0.9, 30% of credits go to one account, ids are 12 to
36 random hexadecimal digits and memos 20 random bytes. CPU is the whole process's, with flushes and
compactions, less the cost of making up the workload. Compaction that is still owed at the end is not
counted.

**The machine was shared**: 32 virtual cores, with other builds and tests keeping the load average
between 10 and 34. Variants ran once each, three or four at a time, from temporary edits to
`engine/tuning.rs` and `engine/batch.rs`. The same settings gave 8.7 and 9.1 µs in two runs, so
differences under a microsecond mean little. Bytes written do not depend on load.

## What was tried

Per transfer, over 60 s:

| | CPU, µs | On the writer's thread | Bytes written | Kept up |
|---|---|---|---|---|
| **Chosen:** RocksDB, sorted batches, tiered compaction, no compression | 9.1, 8.7 | 4.7, 4.1 | 528, 548 | yes |
| Batches not sorted, heads not coalesced, no insertion hint | 16.3 | 10.6 | 543 | no: 87,000/s |
| Sorted, but no insertion hint | 9.4 | 4.9 | 516 | yes |
| Levelled compaction | 11.7 | 4.4 | 855 | yes |
| LZ4 at every level | 10.2 | 4.5 | 402 | yes |
| Heads merged six at a time; larger, pinned filter partitions | 8.3 | 4.1 | 535 | yes |
| 64 MiB of memory | 12.7 | 3.3 | 995 | yes |
| 64 MiB, allowing 24 sorted runs | 11.4 | 3.0 | 1,014 | yes |
| fjall 3.1, same layout and order (commit `1af2879`) | 17.4 | 8.6 | 1,067 | no: 90,000/s |

Sorting is what matters: it decides whether one thread can keep up at all. Tiers beat levels because
keys arrive in no order and are never overwritten. LZ4 saved about an eighth of the space for about
a microsecond; we are within the target for space and short of CPU, so it is off. fjall got no
tuning beyond memory, threads, filters and compression, and it also writes a journal, which RocksDB
lets us turn off. It has no range delete either, which moving a range needs.

Doubling history's write buffer to 128 MiB was run beside the chosen settings for 120 s, while the
load average rose to 63 and neither kept up (130,000 and 137,000 a second; the example's writer also
makes up the workload). It cut the total from 10.8 to 9.6 µs and the bytes written from 613 to 488, but
raised the writer's share from 4.8 to 5.4 µs. That thread is the tighter limit, so the default stays.
The buffer grows with the memory budget.

The chosen settings over 240 s (36 million transfers, 6.8 GB):

| | |
|---|---|
| CPU per transfer | 11.0 µs, 4.5 of them on the writer's thread |
| Bytes per transfer | 190 kept, 730 written |
| Slowest batch | 176 ms |
| Peak resident memory | 925 MiB of a budget of 1,536 |
| Looking up a record that is missing | 7 µs |
| Looking up a head; a row in the past | 6 µs; 36 µs |
| Auditing 5 million rows, now; half a second ago | 1.5 s; 2.6 s of CPU |
| Measuring all of it | 63 ms |

The cost grows with the store, since each sixfold growth adds a tier: 5.7 µs over 20 s (on a quieter
machine), about 9 over 60 s and 11 over 240 s. Expect it to pass 12 µs before a store reaches 37 GB;
that size has not been run. Reads were timed after the writes had stopped, with the files in the page
cache. With a budget of 64 MiB the process peaked at 197 MiB, 40 of them the workload's balances.

## Compression, again

Ten minutes at 125,000 transfers a second need about 80 GB for five replicas, which is all that the benchmark's machine has. zstd at level 1
shrinks real history 1.7 times and records 1.5, at 110 to 160 MB/s. So I built it for merged runs only, leaving the newest alone (7dc7c44).
One run of ten minutes each, on one machine whose host took cores away in both, and more in the first:

| | Offered | Committed/s | p99 | Compaction, on each node | Longest audit | Most disk in use |
|---|---|---|---|---|---|---|
| zstd | 125,000 | 111,241 | 286 ms | 88% of a core | 33 s | 58 GB |
| **None** | 100,000 | 99,753 | 97 ms | 45% | 3.2 s | 57 GB |

The rates differ, so this is not a clean comparison. But compaction cost about three quarters more for each transfer, audits had to decompress
a block for every look in the history, and the room that was saved could not be used. It went out again (ac92c27). A cluster that is short of disk
rather than cores should have it, for its oldest runs.

## Other choices

- **Spans are measured from a sample** that the engine keeps, one item per 32 KiB. RocksDB's own
  estimates, as its Rust binding offers them, leave out unflushed data and name no key. A sampled item
  is a real version or record, so a cut next to it is always valid. FoundationDB does much the same.
  The hash is keyed with a secret, since clients choose keys: see [undoing-merges.md](undoing-merges.md).
- **A small snapshot is installed as an ordinary batch.** Adopting table files needs a flush first,
  which holds up the writer, and a returning node may install thousands of small ranges.
- **The log syncs every batch that appends entries**, asked to or not. raft-engine verifies only the
  last batch's entries when it recovers, so there must never be two unsynced.

## Wrong guesses

- I expected the insertion hint to be much of the gain from sorting. It is lost in the noise.
- I expected that allowing more sorted runs would cut the bytes written once there were many tiers.
  With 64 MiB, where a minute makes hundreds of flushes, it changed nothing.
- I expected checksums to be enough to detect damage. Both libraries take damage near the end of a
  file for a torn write and silently go back in time; see `sync_marker.rs`, and [bugs.md](bugs/early.md).

## Not tried

One history entry for all of a row's versions in a batch, which would shrink the hot account's share
to nearly nothing; decoding changes without allocating; a prefix filter on history, for audits.
