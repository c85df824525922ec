# Bug 1265: a false final backup of format 13 was still trusted

Found by: a tester of backups (a model), on real processes.

## How it showed

7d3d3572 recovered a sealed cluster with a loss, and saved a backup that it called final. This release restored that, said that nothing was lost, and lacked a payment.

## Cause

The fix of [bug 1011](bug-1011-final-after-a-loss.md) changed only the writer.

## Fix

A backup of format 13 with no write after a gap is not final, and sending again begins at that gap. A cluster that opened to writes has rewritten its census since, so a planned switch is not affected.

## Cost

A recovery behind a fence that lost nothing looks the same, so its promotion needs `--at`.

## Test

`a_final_backup_of_format_13_with_no_write_after_its_gap_is_not_final`, and `tests/faults/backups/old_false_final_is_trusted.py`.
