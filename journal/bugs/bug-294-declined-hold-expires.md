# Bug 294: a declined hold had an expiry in SQL

Found by: a tester of clients and SQL (a model).

## How it showed

`holds.expires` was a time in the future, where HTTP had null.

## Cause

The column added the hold's duration to its timestamp, whatever the outcome.

## Fix

It is null for a decline (`sql/src/tables/holds.rs`).

## Test

`every_interface_tells_the_same_of_random_writes`, in `crates/tallydb/tests/ports/agreement.rs`. It sends random writes of every kind, and compares every field in HTTP, gRPC, SQL, the feed and the archive's files.

## Cost

None.
