# Bug 298: `recover inspect` changed a disk of 0.1.0, and neither release then served it

Found by: a tester of operators' procedures (a model).

## How it showed

A move was called off after the inspection. 0.1.0 started, took every node's log for damaged, and set it aside.

## Cause

Opening a log writes a batch, and a sync marker that is longer than 0.1.0 knows. The data dir's mark still said format 9. A refused `apply` had opened the store too.

## Fix

A store of an older format is inspected in a scratch copy, with its table files linked. `apply` checks in the same way, and raises the mark before it opens the store. Both check the formats first, as a start does.

Raising the mark at the inspection would have been simpler, but makes a look an upgrade that cannot be undone.

## Test

`an_inspection_changes_no_byte_of_an_older_releases_disk`, in `crates/tallydb/tests/fixtures/recovery.rs`.

## Cost

Such an inspection needs room for a copy of the log, and fails if a file of the log cannot be read. `apply` opens a store twice.
