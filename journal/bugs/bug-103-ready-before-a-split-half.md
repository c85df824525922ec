# Bug 103: an emptied node was ready while half of a split range had not admitted it

Found by: the simulator's seeds.

## How it showed

In a random run with `--stores`, an operator emptied each disk only once `/readyz` had passed for the one before. Some
ranges still ended with three of five voters on stores that they had never admitted, and stopped. No commit was lost.

## Cause

A recovering node waited for the range *ids* on the directory's first list. One of those ranges split, and admitted the new store
only afterwards. The right half kept the old store table, and had no leader to send a heartbeat, so nothing waited for it.

## Fix

The list has each range's span too. A node waits for keys: a range that has shrunk counts only once the directory has
listed what became of the rest.

## Test

`a_lost_disk_waits_for_both_halves_of_a_range_that_splits_meanwhile`.

## Cost

A node whose ranges split as it recovers is ready one report later. The answer to its reports is longer.

## Attempts to break it

In 36 simulated runs on three and five nodes, every disk was emptied twice, each within a millisecond of the last node's being ready, while ranges split
every 3 to 400 ms. Every cluster kept serving, and its history was right.
