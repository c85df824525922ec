# Bug 90: a large payer's ranges, and its neighbour, could never merge

Found by: the audit of 4ba760e.

## How it showed

One payer had 2.5 million archived ids. The empty range before it was "too large to merge".

## Cause

A range carries the fingerprints of every payer that it may have records of, and a merge takes at most 8 MiB. The payer at whose very start a range ended was counted among those.

## Fix

That payer is left out. For this to be safe, a key that is too short to name a payer now counts as the previous payer's, as it sorts.

A range that begins or ends among a payer's records still carried all that payer's fingerprints, since a hash does not tell where its key lies. But the archive's files do. So if a range with
archived history turns out too large, its engine *rebuilds* the range's part of each index from those files, and the merge gathers its data again (`crates/core/storage/src/paged/rebuild.rs`).
It reads every file that a look-up through that index could have ended in, so it forgets no id. The result outlasts a merge that is undone meanwhile, and the next try uses it.

The range in which the payer begins was also measured as having all of the payer's ids, so that no merge was tried. If it ends among them, they no longer count.

## Test

`a_range_that_ends_where_a_payer_begins_carries_none_of_its_ids`, `a_range_whose_ids_are_rebuilt_carries_only_those_of_its_own_records`,
`a_range_that_ends_among_a_payers_ids_is_not_measured_as_if_it_had_them_all`, and the scenario `a_range_that_cuts_through_a_large_payers_archived_ids_merges_and_forgets_none`.
`answers_stay_the_same_when_damaged_engines_fill_each_others_gaps` rebuilds ids at random, and fails if one in 16 is dropped.

## Cost

The fingerprints of keys under nine bytes have changed. A merge that used to fail now reads the range's records from the archive, and may need a second try. A merge that worked before is as it was.
The archived ids of a payer whose records lie in several ranges count in no range's size.

## Tried and failed

Three other ways were weighed, and not built. Fingerprints that keep the keys' order need a new format, and could not be merged. Leaving the ids out of the merge's limit would put any number of them in the log.
Marking the span as unknown would send every new id there to the archive.

## Attempts to break it

On three real nodes, nine payers whose ids lie at the edges of bytes (0, 255, 256, 2<sup>32</sup>, 2<sup>64</sup> - 1 and their neighbours) had 746 transfers archived and evicted. The range was split at each payer,
and four pairs were merged again. Every retry got its first receipt, after the splits and after the merges.

On a real node, a payer made 4 million transfers, and the load cut its keys into five ranges. Before the ids were rebuilt, the four on the right were all too large to merge, though one was empty. Afterwards three merged,
two of them at the second try. The fourth had by then taken in most of the ids, and was really too large. After a `kill -9`, 4,200 retries all got their first receipts.

In random runs of the engine, ids were rebuilt while the archive was down, had a damaged file, or was an empty one, and with too low a limit. 3,691 rebuilds failed. Later snapshots and merges used whatever had been kept,
across evictions, and with bounds inside a row's history. No id was forgotten.
