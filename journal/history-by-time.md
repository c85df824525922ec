# History stored by time

**Decision.** History is packed into pages, in sorted runs that are labelled with their span of time. Runs are merged into *epochs*, which are never merged
again, and each epoch ends with a *checkpoint* of every row. RocksDB keeps only numbered blocks. The layout has no I/O, and the simulator runs it.

**Status.** In use. It replaces the layout in [storage-engine.md](storage-engine.md).

**Prior art.** O'Neil et al., "The Log-Structured Merge-Tree" (1996); Lomet and Salzberg's time-split B-tree (1989), whose time splits copy the live rows
forward as our checkpoints do; Cassandra's time-window compaction; Pebble's virtual sstables; Parquet's split block Bloom filters.

## The problem

A profile of 71188b4 put 52 of a transfer's 125 µs in storage, two thirds of the writing in RocksDB's skip list. A transfer took 171 to 186 bytes on each replica,
50 of them for an id with 8 bytes of information. Looking for a duplicate id cost more as the store grew. And with a million accounts and 8 million transfers, an
audit of a past moment took 10 s against 0.2 s for now, because it made a seek in every sorted run for each account that had changed since.

All of that comes from treating history as keys that might change. It cannot change, and it arrives in order of time.

## The layouts

The first four rows are from the study of costs that led to this work.

| Layout | Bytes kept | Built? | Why not |
|---|---|---|---|
| One RocksDB key for each version, record and head | 167 to 186 | It was the old engine | The problem above |
| The same with zstd | 94 | Measured on sorted files | It keeps the skip list, the compactions and the slow past |
| Parquet for recent history too | 42 without an id filter | Measured on sorted files | A compressed point read took 250 µs, and it needs its own manifest and cache |
| Pages by account, heads in a compacting tree, the record folded into the payer's leg | 45 to 50 | A prototype with no reads and no crash safety | See below |
| **Pages in order of position, epochs and checkpoints** | **65 to 69** | **Yes** | |

The prototype is smaller, and I gave up those bytes on purpose. It sorts a payer's records by time. But a range can end between two of a payer's ids, or between the
records and the row, so every clear, snapshot and scan would have had to take folded entries apart, and a busy payer needed a second index by id, about 5 bytes more.
Here every run is sorted by the one order that ranges use, so all of those are a clip to a span. The codec gets most of the folding back by itself: a payer's leg
refers to its record if that is on the same page, which by arithmetic holds for a little over half of the standard mix's transfers.

There is no store of heads. A row's head is its newest version, found through the open epoch's filters or else in the last checkpoint. That removed a third of the
keys that were written, and with them `Change::Older`, `Query::RowAt`, and the difference between the newest and the older versions in a backup.

### Audits of the past

I weighed keeping a sum of changes for each page, which would make an audit nearly free. But an audit is meant to add up the stored balances, as a check on
everything that wrote them, and a stored sum would only repeat what it was told. So an audit reads one checkpoint and at most one epoch, now or at any moment.

The length of an epoch is the one real trade-off. These are single runs of `crates/io/storage-disk/examples/transfers`: one replica, 5 million accounts, 60 million
transfers, each on a 4-core machine of its own. Such machines differed by up to 1.6 times on one binary, so trust the bytes more than the times.

| Epoch, as a multiple of the checkpoint | Bytes kept | Bytes written | Audits of six past moments, CPU | The filter of ids |
|---|---|---|---|---|
| About 8 (512 MiB) | 69 | 133 | 1.1 to 1.4 s | 0.5 µs |
| 12 | 68 | 132 | 1.8 to 2.5 s | 0.7 µs |
| 36 | 65 | 176 | 1.6 to 6.2 s | 0.7 µs |

I had expected longer epochs to save much more space. They save checkpoints, but timestamps within them lie further apart and fewer legs find their record on the
page. So the ratio is 8. Leaving the last amount out of a transfer's memo then took off two more bytes.

### The write buffer

Each batch is sorted and packed at once into a small run in memory, so there is one kind of cursor, a view is a count of batches, and nothing is copied to pin it.
On paper I also weighed a B-tree of accounts, which needs a lock for as long as an audit reads it, and merging the small runs in memory, which packs every entry three
more times. A hash index from key to batch does the rest. The log's entries use the same codec, unsorted.

### Blocks in RocksDB

Ingesting table files would be the obvious way. I did not try it: through the C interface the file writer has no rate limit and drops its pages from the kernel's
cache, and [stalls.md](stalls.md) shows what unpaced writes do to the log's syncs. So blocks go through the memtable, where one insertion stands for 60 transfers.
Each append is flushed by itself, so no file overlaps another, RocksDB never compacts, and a table is removed by deleting its files.

## Duplicate ids

A random id has to be looked for in every epoch, since it is remembered for good. That is the one cost that cannot be flat.

| One replica, the first build | 10 million transfers | 150 million |
|---|---|---|
| Random ids: filters probed, and their time | 8 runs, 0.7 µs | about 20 runs, 1.7 to 2.4 µs |
| UUIDv7 | | no filter, 0.4 µs |

Each run knows its highest id, so an id that is ordered by time is above all of them, and needs only the write buffer's index. The node's own thread asks
(`RecordFilter`), if the filters are in memory and no more than 32. It spared 97 to 100% of commits the trip to a query thread.

Filters take 2 bytes for each id and up to 1 for the rows, and only a leaseholder loads them. They stay in memory up to three eighths of the engine's share, and
beyond that come through RocksDB's cache or from the disk. By arithmetic, at 3 TB of books on 400 nodes, a node has 37 GB in about 70 epochs, and leads a fifth of it:
330 MB of filters, which fit. A commit with a random id then probes 70 filters, and one in eleven reads a page in vain. With time-ordered ids there are no filters to
keep and no reads. One filter for the whole store would be flat, but it would have to be rebuilt from all of history at each start.

## On five nodes

The figures are in [the benchmarks](earlier-benchmarks.md#storage). Over ten minutes at 200,000 a second on 21e73ea, a transfer kept 67 bytes and wrote 316, against
about 180 and 930 before. Storage took 21.4 µs. On the way to 122 million transfers, the servers' CPU rose 4.5% from the first three minutes to the last three. The longest
audit took 2.0 s, which misses the target of 1 s; in runs of 12 s at that rate none took more than 0.6 s at ε = 4 ms.

Before the changes of the next section, b799102 had kept 72 bytes and written 369, at 150,000 a second. The engine alone had kept 69. I have not found that
difference; a merge under way when the folder was measured could explain up to 6 bytes.

Time-ordered UUIDs cost no less CPU than random ones in a short run of d87c82d. They save filters, which matter only in a large store, and their keys share a longer start, which
makes sorting dearer.

## The last bytes, audits, and a busy account's newest page

**The payer is no longer stored in the memo.** The page codec looks for the record's owner in the memo's first bytes, and cuts it out. I did that in the codec and not in
the ledger, so that a memo still means something without its key, and the log gains too. The other difference between the engine alone and real nodes is probably
that real commits are pushed above their first timestamp more often, which takes three or four bytes. I did not count that.

**An audit took long because each node had one thread for it.** My first guess was that one large range held it up, since a range's scans run one after another. So I had the
client cut what a scan leaves into eight pieces. One run on a busy machine seemed to halve the time. Three alternating runs on a quiet one, at 150,000 a second, gave 0.86 to 1.07 s
against 0.88 to 0.93 before, and I took it out. A profile by time then showed 0.1 to 0.15 s of waiting for the safe time, and after that exactly five threads at work. A node
gave audits a quarter of its cores, rounded down, and each of five nodes on 32 cores claims seven. It now gives them half.

I also tried to make the scan itself cheaper, with a reader that passes over ids without copying them, and over a row's older versions by their flags alone. Seven audits
of the engine alone took 7.8 s of CPU, against 7.4 and 8.1 s before, so I took it out again. My guess had been that copying and comparing were the cost. With those gone, two thirds of the time
was still in reading variable-length integers, each of which has to wait for the length of the one before. Only a list of each page's heads would avoid that, at
about 10 bytes for each row in each run.

**The newest page of a busy account's statement is a strong read,** and no layout makes that quick. It has to wait for every transfer that has reached the account: for the
intent to be durable, the vote, the coordinator's record, the decision, and the version's own log entry. A strong read of that account's balance has a p99 of 27 ms, and the
statement adds 8 for the engine's write. On paper it would take three changes to come under 20 ms:

| Change | Would save about | Price |
|---|---|---|
| Keep recent versions whole in the tenure, and join them to the engine's | 8 ms | A cause kept in memory for every write |
| Tell rows of a parallel commit before its record is durable, for reads only | 5 ms | One more message for each transfer, on the thread that limits throughput |
| Wait only for the intents whose votes have left | 4 ms | A statement would no longer be the account as of one known timestamp |

I built none of them. A page that ends at a given moment (`through`) waits for nothing once that moment has passed the safe time.

## What went wrong

- **Measuring a range decoded the pages at its edges, in every batch.** That was 5 µs a transfer at 40,000 a second, as much as all the flushing. It now uses only the
  page indexes. The old secret sample is gone: nothing is sampled, so no client can steer it.
- **I expected the writer to take 0.6 µs a transfer, and it takes 0.9 to 1.4.** Borrowed entries in place of owned ones, and hexadecimal eight digits at a time, gained
  less than the noise between runs (2.70 and 2.92 µs in all, against 2.53 and 2.95). Leaving the compiler to vectorise the digits made it slower (2.85 and 3.58).
  Unpacking keys only on request did help audits, by about a third.
- **The model found that a record which is overwritten can show through** a scan of an earlier span of time. No record is ever written with other contents, and the
  contract now says so.

## Left as it is

- A restore writes history in order of key, so its epochs do not divide time, and an audit of a moment before the backup reads all that was restored. A snapshot does
  keep its epochs.
- One version with a timestamp far in the future keeps later checkpoints from serving audits until that time has come. They are then slower, and still right.
- Partitions are never joined again, so their number grows with the range boundaries that a node has ever cleared at.
