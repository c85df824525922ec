# Bug 326: after two moves under 0.1.0, the upgrade refused reads between them

Found by: a tester of leads (a model).

## How it showed

A balance 6 s from either move was 31 just before the upgrade, and `history_changed` after it.

## Cause

Format 9 keeps only the earliest loss and the latest resumption of all of a range's revivals. The conversion made one gap of them.

## Fix

A revival of format 9 leaves no gap, as it left none in 0.1.0. The gap that format 10 stored is dropped with the mark of [bug 254](bug-254-old-revival-sets-the-cut.md), unless a later restore or recovery has copied it.

The first plan was to keep the gap of a range with only one revival. But `revivals` is no count: 0.1.0 sets it from the time of day.

## Test

`a_revival_of_format_9_is_neither_a_loss_nor_a_gap`, in `crates/core/recovery/src/plan/tests/moments.rs`.

## Cost

A read at a moment that such a revival lost gets the answer that 0.1.0 gave after the revival, and no refusal.
