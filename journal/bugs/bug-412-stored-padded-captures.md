# Bug 412: a hold with many padded captures, which an earlier release stored, took a node beyond its memory

Found by: a fixer (a model), who ran what [bug 295](bug-295-padded-memo.md)'s entry had left.

## How it showed

On 05fafd51, a hand-made hold with 4 MiB of padding got 80 captures. After the upgrade, one look-up of it was answered, and took a node of 256 MiB from 88 to 437. With 20 captures, a node of 512 MiB peaked at 191.

## Cause

A look-up asked for all of a hold's captures at once. Those that are made now fit in about 4 MiB together, but each of these has the padding.

## Fix

It asks for four, and then for about 12 MiB at a time, going by the largest so far (`crates/io/client/src/holds.rs`). The padding is skipped, and no longer decoded (`crates/core/ledger/src/memo.rs`).

The rounds alone had been tried before. They kept the peak at 153 and 162 MiB, but the look-up was then `unavailable`, on a debug build and a crowded machine.

## Test

`tests/faults/access/padded_memo.py memory --stored` peaked at 435 MiB without the fix, and at 95 with it. With `restore --stored` it shows that such records are backed up and restored.

## Cost

The look-up of a hold with more than four captures takes one more round trip.

By reading, if an earlier release stored four plain captures of a hold and then hand-made, padded ones, those are still asked for together. That was not tried. Rounds of a fixed size would cost a hold of 1,000 captures some sixty round trips.
