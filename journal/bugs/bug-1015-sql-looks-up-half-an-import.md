# Bug 1015: during an import, SQL said that a paid transfer did not exist

Found by: a tester of suspected faults (a model).

## How it showed

An import was killed. SQL's look-ups by id and by reference gave no row, and a balance was 100 where the export had 107. An audit said "balanced". None of them warned.

## Cause

The gate let every scan through, and those queries are made of scans.

## Fix

Scans and the feed wait at the gate, whatever moment they read. Only a session with a pass gets in. See [the design](../import-gate.md).

## Cost

An import can no longer be watched by audits or the feed. It prints its own progress. A `backup` or a `recover verify` of an earlier release has no pass, and is refused while an import is unfinished.

## Tests

Those in `crates/tallydb/tests/ports/moving_in/shut_out.rs`, and `tests/faults/imports/sql_looks_up_half_an_import.py`.
