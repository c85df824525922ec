# Bug 433: a stopped ordered batch said that a committed payment was not sent

Found by: a tester of upgrades (a model). It came with the fix of [bug 266](bug-266-late-ordered-copy.md), so no release has it.

## How it showed

Release 05fafd51 went on after a mistyped name, and committed the next transfer. After the upgrade, the unchanged batch got `unavailable` for that transfer, for as long as the name was unknown. That invites paying again under a new id.

## Cause

The batch refused the rest without looking their ids up. A client that had sent the rest by themselves met the same.

## Fix

The rest are looked up, and those that have a receipt get it. They are still not sent.
The look-ups end at the first that fails for a passing reason. The items from there on are `unavailable`, which speaks only of that try.

## Test

`tests/faults/upgrades/ordered_batch_across_upgrade.py`, which failed before, and `an_ordered_batch_that_stops_still_gives_the_receipts_that_the_rest_have`.

## Cost

A batch that stops at a name or an original makes one read for each later transfer.
