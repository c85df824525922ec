# The archive

**Decision.** A leaseholder copies a slice of old history to a Parquet file, and its range's log names the file in two steps. Each replica then evicts the slice,
and keeps a 40-bit fingerprint of each id. The archive lies under the engine's queries, so nothing above the engine knows of it.

**Status.** In use, and off unless configured. [docs/operators/archive.md](../docs/operators/archive.md) is the guide.

**Prior art.** Kafka's tiered storage (KIP-405), whose log also has a "started" and a "finished" entry for each segment; Delta Lake's commit log over immutable Parquet
files; Golomb-coded sets (Putze, Sanders and Singler, 2007); Bentley and Saxe's logarithmic method (1980); Lomet and Salzberg's time splits, again.

## The problem

At 150,000 transfers a second, five replicas grow by 6 TB a day, and nothing ever left. Two mistakes would be far worse than a full disk. Dropping history whose copy is
not good loses it for ever. And saying that an archived id was never seen pays a transfer twice. The design starts from those two. The options that were not built were
weighed on paper only.

## Who may drop what

| Option | Why not |
|---|---|
| Each replica uploads its own sealed epochs | Five copies, cut at five different places, and no other program could add them up |
| A client copies by scans, as a backup does, and then tells the ranges | One more process to run, and all history passes through it |
| Upload under the final name, and then log it | A deposed leaseholder's upload stays there, and DuckDB counts its slice twice |
| Log the slice first, so that every uploader writes the same name | A split would have to wait for the upload, and so for the store |
| **Stage, log, publish, log** | It costs one more entry, and a copy inside the store |

The log takes a staged file only if it begins just where the range's frontier stands. The frontier is a step function over positions, and not one timestamp. That one
choice made three cases into one: a slice that is too large for a file, a merge of ranges that have got unequally far, and a split while a file is staged.

A file is read back twice. The first time it is decoded, and must give the very pages that went in, which checks the Parquet code as well as the store. The second time
only its checksum is compared. A slice lies below the safe time and below a timestamp that the log has recorded, as an audit does, so it rests on no clock. The engine
asserts that nothing is written into it later, because an eviction would drop that silently.

## Ids

| Option | Why not |
|---|---|
| Keep each slice's Bloom filter | They cannot be merged, so a year has 8,760 to probe, and their false positives add up to several for every new id |
| A short stub in the ordinary runs, at a hashed key | A range can end between two of a payer's ids, and the stub would lie on the wrong side |
| One list of hashes for each span | After a split both halves must keep all of it, for good |
| **Sorted fingerprints that begin with the payer** | A payer whose ids lie in several ranges has its fingerprints copied to each, when they move |

Each replica makes its own index, from the very records that it is dropping, and the two take effect in one change of the manifest. Sending the index through the log would
have let the two disagree. The budget was 8 bytes, with no room for a stored Bloom filter, so the filter is made in memory from the index when it is first needed.

## Reading

A file's row group becomes one of the engine's pages, and the file a run, so the usual merges serve every kind of scan. The change feed was built at the same time, and
needed no change. A row that lay dormant would send a read back through every file, so one file in several ends with a checkpoint, by the same ratio as epochs.

The engine answers "needs the archive" rather than wait, and the driver asks again on other threads.

## The files

One table holds records and versions, so that a payer's leg can share a row with its record. By arithmetic, two tables would have taken about 65 bytes for a transfer.
These are compressed bytes for each transfer of the standard mix, with checkpoints and footers:

| Ids | All | Ids | Timestamps | Memos | Balances | Amounts | Payers | The run |
|---|---|---|---|---|---|---|---|---|
| 16 hex digits | 56 | 18.2 | 10.6 | 7.8 | 5.6 | 5.0 | 5.0 | A million accounts, 18 million transfers |
| UUIDv7 | 65 | 33.2 | 8.0 | 6.4 | 4.9 | 5.1 | 3.3 | 20,000 accounts, 0.4 million transfers |
| Random UUIDs | 75 | 42.4 | 8.3 | 6.5 | 4.9 | 5.1 | 3.3 | The same |

I had hoped for 40. A payee's entry repeats the id, the timestamp and the payer, and the memo repeats the legs. Storing a transfer once, in order of time, would save
most of that, but a statement would then have to read every row group. Metadata is stored twice, in the memo and in a column of its own.

## What it costs

Three nodes took 10,000 transfers a second for 30 minutes, with a million accounts, an age of 60 s, and every answer checked. The machine was far too busy for its times to mean anything.

| Minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| One node's engine, median | 105 MB | 124 MB | 138 MB | 154 MB | 176 MB |

A straight line through those 25 minutes rises by 6.3 bytes a transfer, which is the index. Without an archive it is 72. The log stayed at 875 MB from the fifth minute on.

Three runs of 60 s at 20,000 a second, with three nodes and the load on six cores of a busy machine, took 151 s of the servers' CPU without an archive, and 164 and 151 s with one.
By thread, in the long run, uploads took 6 µs for each transfer, or 3% of the servers' CPU, and all compaction 2%. All ranges upload as a slice ends, and on those six cores that
second's p99 was 50 to 120 ms, against 17. Spreading the uploads over the slice is not built.

## What went wrong

- **A statement could list a version twice.** Where a range begins inside a row's history, the read took versions from files that it had already taken from the disk. The test against
  the model found that after 61 cases. The simulator's first 150 seeds had not, since few of them cut a row's history.
- **Publishing by a second upload was unsafe in a directory.** After a split both halves publish, and the slower could replace a synced file with one that was not yet synced, after
  the other half had evicted. I saw it while reading the code over. A copy, which there is a hard link, has no such moment.
- **A slow store stopped all transfers.** Retries of archived ids counted as queries of the engine, and 2,048 of them made admission control take the engine for behind. Threads of
  their own were not enough: `retries_that_wait_for_a_slow_archive_hold_up_no_new_transfer`.
- **Replicas evicted on the leaseholder's word.** With a directory that was not shared, the first files lay on one disk, and all five replicas dropped their history. The check before an upload
  cannot see that, since it needs an earlier file. Each engine now looks for a file itself first: `a_replica_keeps_the_history_whose_file_is_not_in_its_own_archive`.
  That was not enough: see [bug 12](bugs/bug-12-merge-spreads-eviction.md) and [bug 13](bugs/bug-13-eviction-for-a-damaged-file.md).
- **A range with only records was never archived, and said that it was.** Only rows logged their timestamps, so a busy payer's split-off records lay above the log's highest. The lag showed
  nothing, and a backup was told that the archive had them. The simulator's closing scan raised that timestamp, and so hid it: `a_range_that_has_only_records_is_archived_when_it_says_so`.
- **Three smaller ones came from the same review.** An eviction sorted all of one payer's ids in memory, at 32 bytes each. Eight long scans could take every thread that retries needed.
  And `my books` and `my_books` shared a folder.

## Left as it is

- A backup's checksum, and a comparison of replicas, read all files. A checksum of each file's items in the catalog would spare them that, for as long as ranges keep their bounds.
- Small files are never merged, and a node keeps its list of files in memory, and searches it from end to end.
- Rows are never evicted, so references, which are a row each, stay on the nodes.
- Payers with few ids and numbers that lie far apart cost more than 8 bytes an id, since the payer's number is stored as a difference.
