# Bug 267: SQL's `amount` was one of the payer's debits

Found by: a tester of clients and SQL (a model).

## How it showed

An account paid 1,000 and a fee of 30, with a pair of legs for each. `transfers.amount` was 1,000.

## Cause

The column dates from when an account could be in only one leg. It used `Transfer::payers_leg`, which went on compiling when that changed.

## Fix

The column is `Transfer::payers_debit`, the sum. `payers_leg` is no longer public. A hold has one leg for each account, so its columns were right.

## Test

`every_interface_tells_the_same_of_random_writes`, in `crates/tallydb/tests/ports/agreement.rs`. It sends random writes of every kind, and compares every field in HTTP, gRPC, SQL, the feed and the archive's files.

## Cost

None.
