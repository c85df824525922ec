# Bug 102: damage to what a store needs in order to open cost the whole store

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

## Still open

The store is still set aside if the second copy cannot help. On a majority at once, commits that only those nodes held are lost. That is when:

- both copies are damaged in the same batch or file, or both counts of a marker are, which share a sector;
- a file has gone altogether;
- the damage is in what was written just before a power cut, since second copies are not synced, or in a table file that was finished just as the process died;
- the root of an index of ids is damaged, and lies further from the end of its file than the spare reaches.

A store that is set aside is kept, and its node joins as a new store that no range trusts. But if the mirror is missing, raft-engine has by then
cut the newest file off at the damage.

## Test

`crates/io/storage-disk/tests/repair.rs`, `a_damaged_identity_is_repaired_from_its_copy`, and `tests/faults/bad_log.py framing mirrored`.
`tests/faults/bad_log.py framing`, which takes the mirror away too, is expected to fail.

The older tests of repair by peers now delete the second copies first, so that they still test that.

## Cost

The log is written twice, though synced once, and takes twice the space: about 512 MiB more on a busy node. A start reads all of the log,
and writes the newest files once more. Each table file has a spare of up to 20 KiB. In one run of 1.5 million transfers, a node's mirror took 204 MiB, of the 840 MiB or so that it wrote.
[Measured together with the other fixes](../docs/measurements/benchmarks.md#what-the-fixes-of-bugs-cost), a replica writes 452 bytes for a transfer in place of 295
at 200,000 transfers a second, and the median commit takes 21.7 ms in place of 20.8.

## Tried and failed

Skipping to the next sound batch was considered, and not built: the lost batch may hold a vote, and nothing says whose.

At first, spares were made only when the engine saved its manifest. Five nodes were killed under load, and three had a bit flipped in each
file. One set its store aside, for a table file that RocksDB knew of and the engine had yet to name. Spares are now made at each append.

At first, a start failed if its sync of the mirror did. The reproduction of [bug 10](bug-10-failed-sync-is-built-on.md) showed that this sync reports
the last process's failed write.

## Attempts to break it

Five nodes were stopped under load 14 times, by turns with a kill and with a power cut. After each kill, three had a bit flipped in every log file, marker and manifest,
and in the end of every table file that had a spare. No store was set aside, and all balances were right. An earlier run also flipped a table file that had been written
just before the kill, and had no spare yet. That cost two nodes their stores, and is listed above.

A bit was flipped at 134 places in the last 200 KB of a table file of 22 MB, which holds its indexes. The engine opened each time.
