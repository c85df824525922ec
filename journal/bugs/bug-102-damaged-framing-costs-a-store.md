# Bug 102: damage to what a store needs in order to open cost the whole store

Found by: not recorded; it is what was left of bug 11.

## How it showed

Three of five nodes each had one bad bit in the header of a batch of their log. All three set their stores aside, with their votes.
This is what was left of [bug 11](bug-11-one-bad-bit-costs-a-store.md).

## Cause

These belong to no one replica: the framing of the log's batches and the last batch of each log file, the manifests, a table file's
footer and top index, the sync markers, and the `identity` file. If one is damaged, raft-engine or RocksDB cannot open, or cannot say
what it has lost. A purge that must copy a damaged entry failed in the same way. The node then set its store aside, whatever its peers had done.

## Fix

Each is now kept twice, as file systems keep their own metadata, and a start repairs it before raft-engine or RocksDB sees it.

- Every write to the log goes to a mirror too (`crates/io/storage-disk/src/log/mirror.rs`). A start walks each file's batches, and takes from the
  mirror those whose checksums hold only there. A purge that meets damage now only stops the node, so that the next start can repair it.
- RocksDB's manifest, the files of the engine's manifest, and the last 16 KiB of each table file have spares
  (`crates/io/storage-disk/src/engine/spares.rs`). `CURRENT` is made again from the manifest's name.
- A sync marker has its count twice, and `identity` has a copy.

That also showed that no checksum covers the bit which says whether a batch is compressed. It is now checked against the entries.

Where the second copy cannot help, the store used to be set aside all the same. Now the damage costs only what was in that place:

- **A table file that is gone, or cannot be opened.** RocksDB is opened without its check of all files, and the runs in that file fail every read.
  The replicas there are [replaced](bug-11-one-bad-bit-costs-a-store.md), and the file can be put back until then. An index of ids is treated alike.
- **A manifest, `CURRENT`, `FORMAT` or a marker that is gone** is brought back. Whole spares are now synced.
- **A log batch that is bad in both copies, or a log file that is gone.** The log is copied, batch by batch (`crates/io/storage-disk/src/log/salvage.rs`).
  Each batch has the whole outline of the ranges that it changes, and a digest of all outlines. If the last digest fits, no vote is lost, and the store keeps its id.
  Each lost entry keeps its index and term. raft-engine no longer gets to cut synced batches off.
- **The end of the log, a range's last change, or both copies of the engine's manifest.** The store keeps everything else, and takes a new id. On a majority at once the
  range refuses, and says why. No more is possible without an operator where a log has lost its end, since the lost bytes may have held a commit that is nowhere else.
  Where only engines are lost, `--trust-disk` brings every commit back from the logs.
- **Corruption that stops a running node** sets its store aside only if every range is then served without it.

A store is still set aside unasked if nothing says whose it is: its two `identity` files are both damaged, or its log and its engine are of different clusters.
So is one that cannot be opened even after a salvage. It is kept whole.

### The last batch, after a power cut

Neither the mirror nor the marker was synced. After a power cut, damage to the log's last synced batch therefore left the very bytes that a torn write leaves, and the batch
was dropped. With that damage on the three holders of a payment, the cluster served the balance from before it. So it did if the marker was damaged together with both copies of the log's end.

The fix below has since become the rare path: most writes take [one round](../one-round-of-syncs.md).

A write now has two rounds of syncs before it is acknowledged (`crates/io/storage-disk/src/sync_marker.rs`). The first is of the log and its mirror, in parallel. The second is of the
marker, which now has two files, also in parallel. The mirror repairs, and the marker proves:

| What is damaged at the log's end | A start |
|---|---|
| Nothing, but a write was torn | Drops the batch, which the marker does not count and nobody was told of |
| One copy of the batch, or one file of the marker, or one of each | Repairs it |
| Both copies of the batch | Salvages the log. The store takes a new id unless the batch's outline is left |
| Both files of the marker | Salvages the log, and the store takes a new id: it cannot show where it ended |

If neither file of the marker can be *read*, the start fails and leaves them for the next. Only a marker and a log that are put back together show nothing, and that is
[a rollback](bug-08-rolled-back-volumes.md).

## Test

`crates/io/storage-disk/tests/repair.rs`, `a_damaged_identity_is_repaired_from_its_copy`, and `tests/faults/bad_log.py framing mirrored`.
`crates/io/storage-disk/tests/salvage.rs`, `a_bad_batch_costs_no_vote_even_if_its_salvage_is_interrupted`, `an_engine_that_has_lost_a_table_answers_rightly_or_not_at_all`,
`payments_that_only_three_nodes_hold_outlive_damage_to_a_different_entry_on_each`, and `tests/faults/lost_files.py`, in which only the three damaged nodes hold the payments.
`damage_to_the_last_batch_after_a_power_cut_is_repaired_or_shows` and `a_power_cut_amid_a_write_is_never_taken_for_damage` watch each sync, and open every mix of what the four files could then hold.
`damage_to_the_last_batch_shows_even_with_no_mirror_and_no_marker` was the expected failure. `tests/faults/last_batch.py` cuts the power of real file systems; all three of its cases lost the payment before.
The simulator's log has no bytes, so it cannot show this.

The older tests of repair by peers now delete the second copies first, so that they still test that.

## Cost

The log is written twice, and takes twice the space: about 512 MiB more on a busy node. A start reads all of the log,
and writes the newest files once more. Each table file has a spare of up to 20 KiB. In one run of 1.5 million transfers, a node's mirror took 204 MiB, of the 840 MiB or so that it wrote.
[Measured together with the other fixes](../earlier-benchmarks.md#what-the-fixes-of-bugs-cost) at commit 63b4100, a replica writes 470 bytes for a transfer in place of 295
at 200,000 transfers a second.

Each batch has eight more bytes, and each of the engine's flushes about three more syncs, off the path of commits. A start reads the newest log files twice more. A process that has opened
an engine with a lost table file polls for the end of each flush. None of that was measured.

A synced write makes four syncs in two rounds, in place of one. In a script that made the same calls on a busy ext4 volume, the median went from 0.3 ms to 1.0 ms.
The limits for a slow and a hung disk are on the whole write, so a disk now reaches them with syncs that are half as slow. The lab's delay, and the simulator's, are for the whole write too.

With the mirror unsynced, the median commit at 200,000 transfers a second took 20.0 ms in place of 19.6. With the four syncs, on a busier host, it takes 25.0 ms in place of 19.8,
and the p99 is 56 ms in place of 38. Nothing was refused. At 5,000 a second a commit is hardly slower, but five nodes take 7.3 cores in place of 3.3. The threads that sync
the second files take 0.7 of those, and the rest may be because the nodes no longer have the slack for [time slots](../cadence.md). Other fixes came between the two measurements,
so the syncs are only the likely cause.

The change keeps the format of disks, and either build opens the other's directory, with one exception. Earlier builds never synced the marker, so a power cut within about 30 s of
a log's creation leaves it empty. If the next start is also the upgrade, it takes that for the loss of both files, and the store takes a new id. On a majority at once the cluster refuses until
`--trust-disk`, which loses nothing. The same bytes are left by damage that must show, so the start does not guess.

## Tried and failed

One round of syncs cannot do, however many files it has. A power cut amid the round can leave any part of it unwritten, so whatever damage leaves, a torn write can leave too.
(That was [wrong](../one-round-of-syncs.md): a torn write leaves only old sectors.)
A synced marker alone would have been proof, but one bad bit in the last batch on each of three nodes would then have stopped the cluster.

A search for the next sound batch would also find one that a user had put in a value, in a torn entry or in what a reused file held before. So each appended batch has the log's random secret.
The batches that a purge copies have none, and are searched only in a log that is known to be damaged.

At first, spares were made only when the engine saved its manifest. Five nodes were killed under load, and three had a bit flipped in each
file. One set its store aside, for a table file that RocksDB knew of and the engine had yet to name. Spares are now made at each append.

At first, a start failed if its sync of the mirror did. The reproduction of [bug 10](bug-10-failed-sync-is-built-on.md) showed that this sync reports
the last process's failed write.

## Attempts to break it

Five nodes were stopped under load 14 times, by turns with a kill and with a power cut. After each kill, three had a bit flipped in every log file, marker and manifest,
and in the end of every table file that had a spare. No store was set aside, and all balances were right. An earlier run also flipped a table file that had been written
just before the kill, and had no spare yet. That cost two nodes their stores at the time.

A bit was flipped at 134 places in the last 200 KB of a table file of 22 MB, which holds its indexes. The engine opened each time.

Later, five nodes took 73,000 payments while three at a time were killed, eight times. Each then lost a log file, had a bit flipped or 40 KB zeroed in its log with no mirror,
had its largest table file cut in half, or lost its markers and RocksDB's manifest. Nine logs were salvaged, no store took a new id, and a sample of 3,000 acknowledged payments was whole.

Opening RocksDB without its checks had three holes.

- Any failed open led to it, such as one on a full disk. Now only corruption does, or a table file that cannot be read.
- RocksDB then retried a failed flush for ever, so the node hung where it should stop. Its count of failures is now watched
  (`an_engine_that_has_lost_a_table_file_still_reports_a_flush_that_fails`).
- A manifest that was cut short names missing files too. RocksDB opened on it, and deleted every newer table file, before the engine was set aside. It is now opened for reading first, and
  checked against the marker (`an_engine_whose_manifest_is_cut_short_keeps_its_table_files`).

The power-loss test now fails on a salvage or a new store id too. It met neither in 25 cuts, of which 11 were with a long log.

`a_bad_bit_with_no_mirror_costs_one_batch_and_a_lost_vote_always_shows` failed in 124 of 300 runs on a busy machine, for two reasons.

- **A hole in the salvage.** With no mirror, a bad bit in the header of the newest file of copied batches cost all of that file and the store's id, since raft-engine started the file afresh.
  Such a log is now salvaged first. Test: `a_bad_header_on_the_newest_file_of_old_batches_costs_nothing`.
- **The test's own premise,** that no batch has more than three entries. A purge in the background can copy more into one, and 87 of 400 runs still failed. The test now reopens
  its log at each step, so that every purge ends before the next write. Its assertions are the same, and it passed in 300 of 300 runs.
  With purges in the background again, only that premise failed, in one of 12 runs, and no vote was lost unnoticed.

The headers of the two newest files of each kind were then flipped, zeroed and cut in 384 ways, with and without a mirror. Only a cut with no mirror cost anything, and each such loss showed.
One hole was left: a header whose version had become the *other* valid one was believed, so none of the file's batches was found, in either copy. The loss showed, but was needless.
The first batch must now agree with the version (`a_header_that_names_the_other_version_costs_nothing`).

One read of a table file was made to fail at a start, on all three nodes of a cluster at once, at twelve places. Nothing was lost. But at ten of them each node logged that it had
lost a table file, and ran without RocksDB's checks. A start now tries twice before it says so (`tests/faults/failed_table_read.py`).

With the marker and the mirror synced, the power-loss test met no salvage and no new store id in 63 cuts, of which 3 were with a long log.

A second review looked for false alarms, on ext4 volumes that lost what was not synced, whole or torn. It found only the one under "Cost".

- A single node lost power at each of the first 89 steps of its first start, at each of the 75 of a salvage, and at over 60 each of a start that made a marker file anew and of the first start after an upgrade.
  It also went back to the earlier build and forward again, and lost power at 24 syncs under load. It kept its id and every payment each time.
- So it did after a failed sync of each marker file, of the mirror and of the engine's marker, followed by a restart and a power cut; and on 27 disks that were full or nearly so.
- A log of 16 KiB files was written through 444 power cuts and 181 kills, with up to 150 failed syncs among them, while it went through 6,400 files. Every start opened it with all that was acknowledged.
- A node that could read neither file of its log's marker came back from its peers. Three such nodes kept their stores.
