# Bug 890: a standby loaded a shut cluster's backup, and opened without acknowledged payments

Found by: a tester of backups (a model), on real processes.

## How it showed

A recovery stayed shut, and the supervisor started `backup --follow` again. That saved a layer in the regular place, which went beyond the cut and lacked whole transactions from there. The standby loaded it. Its promotion printed that layer's moment, so applications did not send those again.

## Cause

Only the choice for `--at` knew a salvage from a backup. Every other reader took its timestamp for a moment that it had in full.

## Fix

`backup --follow` and `--final` refuse a shut cluster, and neither a follower nor a promotion chooses a salvage. A plain backup and a plain restore print its cut as their `timestamp`. A salvage is refused in a place where the parent has saved a write from after the cut. [The design](../choosing-a-backup.md) has the rest.

## Cost

A program that took a salvage's `timestamp` for its folder's name must read `backup`.

## Test

`tests/faults/backups/standby_loads_a_salvage.py`, and `a_salvage_vouches_for_its_cut_and_no_standby_takes_it` in `crates/io/backup/src/catalog/tests.rs`.
