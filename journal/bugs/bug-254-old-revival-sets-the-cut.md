# Bug 254: after one `--trust-disk` under 0.1.0, a later recovery cut the books back to that day

Found by: a tester of operators' procedures (a model).

## How it showed

A lone node of 0.1.0 was moved to another volume, upgraded, and grown with `recover --add`. The cluster stayed shut with nothing torn, and its backup had 1 of 102 transfers.

## Cause

The conversion from format 9 gave a revived range a `lost_after`. Only a verification clears that, and the range never had one. The next plan took it for its own loss.

## Fix

The conversion sets none. A state that format 10 stored with one loses it when it is decoded, or absorbed from an old log. A plan counts an earlier `lost_after` only if the parent is still shut.
A range that 0.1.0 left waiting for its revival never counts as having every commit.

A cluster that format 10 has already recovered like this keeps its long gap. Nothing on its disks says where the true one began.

## Test

`a_revival_of_format_9_is_neither_a_loss_nor_a_gap`, in `crates/core/recovery/src/plan/tests/moments.rs`.

## Cost

A recovery no longer looks for transactions that such a revival tore. `range verify --transactions` does.
