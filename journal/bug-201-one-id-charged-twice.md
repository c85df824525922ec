# Bug 201: one id charged a customer twice

Found by: using the ledger as a card issuer would.

## How it showed

A conversion debits a customer and a currency pool. Sent again with the same id through another pool, it committed again. The customer's account also had "paid no" such transfer.

## Cause

An id was unique only among the transfers of one payer, and the payer is the debited account with the lowest number. That was the pool.

## Fix

An id is taken under every debited account. [one-id-for-each-account.md](one-id-for-each-account.md) has the design, the old records and the cost.

## Tests

`ports/shared_ids.rs` through HTTP, gRPC and the command line; `batches/shared_ids.rs` in the simulator, with races, crashes and splits; `shared_ids` in `fixtures.rs`, on every store and backup of format 9; and the history checker on every seed.
