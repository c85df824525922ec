# Bug 269: `tagged_transfers.tags` differed between one transfer's rows

Found by: a tester of clients and SQL (a model).

## How it showed

`SELECT DISTINCT payer, id, amount, tags` counted a transfer with three tags three times.

## Cause

A row was a copy of the transfer with the row's tag moved to the front, and `tags` printed that copy's list.

## Fix

A row keeps its tag beside the transfer (`sql/src/tables.rs`).

## Test

`every_interface_tells_the_same_of_random_writes`, in `crates/tallydb/tests/ports/agreement.rs`. It sends random writes of every kind, and compares every field in HTTP, gRPC, SQL, the feed and the archive's files.

## Cost

None.
