# Bug 114: a bad bit in a manifest that nobody needed cost the whole store

Found by: the fault test `bad_pages.py`.

## How it showed

`tests/faults/bad_pages.py` failed in 5 of 60 runs: a node stopped, and condemned its store. The case flips a bit wherever a table file has the
text of one transfer. Now and then that node had flushed while the transfer was being committed, so the text was also in its range's state, in a manifest
that a later one had superseded.

## Cause

Every manifest was written under one key, and each fourth had RocksDB compact their files into one. That read the superseded ones. When a compaction
meets a bad block, RocksDB refuses all further writes with that error, and the node took it for damage that it could not do without. The spare
would not have helped a running node either, since only a start reads it.

## Fix

Each manifest has its count for its key, so its file overlaps no other. Once it is durable, the files before it are deleted unread, as a table's are
(`crates/io/storage-disk/src/engine/rocks.rs`). That was the only compaction that RocksDB still did.

## Test

`damage_to_a_manifest_that_has_been_superseded_costs_nothing`.

With the fix, the unchanged `bad_pages.py` failed in 1 of 60 runs, and there the case was wrong. It had found the text only in a node's *newest* manifest, before any page had it.
It then spoiled that and deleted its spare, which is [bug 102](bug-102-damaged-framing-costs-a-store.md), and not a bad page. It now waits until each node has the text in a page, and spoils only pages.
It then held in 100 of 100 runs.

## Cost

The engine's format is now 3. Each manifest takes two more syncs of RocksDB's own manifest, off the path of commits, and there is no compaction.

## Attempts to break it

With syncs made slow, both real-process cases in CI could miss their fault, and end with "could not tell". With 200 ms for each of the engine's syncs, `bad_pages.py` killed the nodes
before any manifest named the pages that it then spoiled. With 700 ms for one node's log, `bad_log.py` killed that node before it had the entry. Each now waits for that first, and checks the same as before.
