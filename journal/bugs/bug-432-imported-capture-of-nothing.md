# Bug 432: the retry of an imported capture of nothing was an `id_conflict`

Found by: a tester of upgrades (a model), with random writes.

## How it showed

Release 05fafd51 let a capture of nothing pass a freeze. After an export with `--for-import` and an import, its unchanged retry was an `id_conflict` about `force`. No money moved.

## Cause

The import forces that capture past the freeze, and `force` is a part of what a retry must repeat.

## Fix

The retry of a forced capture of the rest, which committed and moved nothing, may leave `force` out. Every other difference in `force` is still a conflict.

Forcing the operations and not the memo would be exact, but a node builds each transaction again from its memo, and refuses one that differs. A mark for imported captures would be new stored state for one old mistake.

## Test

`tests/faults/upgrades/imported_capture_of_nothing.py`, which fails without the fix.

## Cost

If a treasurer forces a capture of nothing, the same capture without `force` gets that answer, where it got a conflict.
