# Bug 382: after a blackout, one store that could not be opened stopped the cluster

Found by: a tester of the admitted limits (a model).

## How it showed

Five nodes lost power. One came back without its engine's manifests, or with one bit flipped in the number in its `FORMAT` file. Nothing was served until an operator acted, though a wholly empty disk would have done.

## Cause

- A node gave up its store only if every range was served without it. After a blackout no range serves until that node is back. [Bug 199](bug-199-another-format-taken-for-damage.md) had listed this circle as a cost.
- A marker that named any other format was believed, whatever its copy said.

## Fix

If the ranges do not serve, the node asks its peers directly which replicas they have on stores that those ranges know (`server/src/peer/census.rs`). It sets its store aside if every range has a majority of such voters,
and all the other voters of its own ranges are running (`node/src/rejoin/stand_in.rs`). By the quorum rule the ranges then serve, with every commit. That is the judgement that the runbook left to the operator. The store stays in `damaged-N`.

Bug 199 had rejected asking whether enough nodes are *running*, since those may be empty. This asks what they have. If three of five cannot open their stores, each finds two, and all keep theirs.

A marker that differs in one bit from a copy which names this release's format is repaired. A change of format begins with the copy, so no release leaves such a pair.

## Test

`two_nodes_whose_stores_cannot_be_opened_stand_in_for_themselves_after_a_blackout` and `a_flipped_bit_in_a_markers_number_is_repaired_from_its_copy` failed without the fix. The tests of bug 199 are unchanged. Also `damaged_store_in_blackout.py`, among the fault cases.

## Cost

One more kind of connection between nodes.

A node still stops for bytes that pass their checksum and do not decode, which no fault of a disk makes. Damaged small files are [bug 391](bug-391-damaged-small-files.md).

## Attempts to break it

A tester of recovery (a model) found that damaged replicas were counted. That is [bug 397](bug-397-store-given-up-for-a-damaged-replica.md).
