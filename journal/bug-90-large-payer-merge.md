# Bug 90: a large payer's ranges, and its neighbour, could never merge

## How it showed

One payer had 2.5 million archived ids. The empty range before it was "too large to merge".

## Cause

A range carries the fingerprints of every payer that it may have records of, and a merge takes at most 8 MiB. The payer at whose very start a range ended was counted among those.

## Fix

That payer is left out. For this to be safe, a key that is too short to name a payer now counts as the previous payer's, as it sorts.

## Still open

A range that begins or ends among a payer's records still carries all that payer's fingerprints, since a hash does not tell where its key lies. Merging it needs a merge whose data does
not go through the log, or fingerprints that keep the keys' order. Neither was tried. Nothing is lost, and no answer is wrong.

## Test

`a_range_that_ends_where_a_payer_begins_carries_none_of_its_ids`. `known_issue_90_a_range_carries_only_the_ids_of_its_own_records` is expected to fail.

## Cost

The fingerprints of keys under nine bytes have changed.

## Attempts to break it

On three real nodes, nine payers whose ids lie at the edges of bytes (0, 255, 256, 2<sup>32</sup>, 2<sup>64</sup> - 1 and their neighbours) had 746 transfers archived and evicted. The range was split at each payer,
and four pairs were merged again. Every retry got its first receipt, after the splits and after the merges.
