# Bug 355: an imported atomic batch overtook the transfers that funded it

Found by: a tester of the fixes to the operator's tools (a model). No release had it.

## How it showed

A cluster's own `feed --for-import` had two top-ups, and then an atomic batch that spent them. The import stopped with `insufficient_funds`, and so did every rerun.

## Cause

The fix of bug 273 gave a batch the uses of its transfers. Those may share a round, since a round's plain transfers are sent in order. But a batch is sent beside them.

## Fix

A batch has its accounts to itself in its round (`tallydb/src/import/rounds.rs`).

## Test

`an_atomic_batch_keeps_its_place_among_the_transfers_of_its_accounts`, in that file.

## Cost

Batches that share an account are imported one after another. That was not timed.
