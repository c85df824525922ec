# Bug 303: after one payroll, its account's statements with details never came

Found by: a tester of the ledger's rules (a model).

## How it showed

A transfer had 2,048 debits of one account. Every page with `details=true` was `unavailable` after 5 s. With 1,000 legs and 32 readers, a node of 256 MiB reached 492 MiB.

## Cause

The transfer was looked up, decoded and kept once for each entry, so time and memory grew with the square of the legs. A page cannot part entries that have one timestamp, so no limit helped.

## Fix

A transfer is looked up once, and its entries share it (`client/src/statements.rs`). An answer would still have repeated 16 KiB of metadata 4,095 times, so beyond 3 MiB it stops repeating that.
To refuse such a page would have left the account with no statement.

## Test

`a_statement_has_the_details_of_a_payroll_with_a_debit_for_each_wage`, in `crates/tallydb/tests/ports/metadata.rs`.

## Cost

On a page with over 3 MiB of metadata, only a transfer's first entry is sure to have it. In the Rust client, `Entry::transfer` is an `Arc`, and was a `Box`.
