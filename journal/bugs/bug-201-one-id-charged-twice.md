# Bug 201: one id charged a customer twice

Found by: using the ledger as a card issuer would.

## How it showed

A conversion debits a customer and a currency pool. Sent again with the same id through another pool, it committed again. The customer's account also had "paid no" such transfer.

## Cause

An id was unique only among the transfers of one payer, and the payer is the debited account with the lowest number. That was the pool.

## Fix

An id is taken under every debited account. [one-id-for-each-account.md](../one-id-for-each-account.md) has the design, the old records and the cost.

## Tests

`ports/shared_ids.rs` through HTTP, gRPC and the command line; `batches/shared_ids.rs` in the simulator, with races, crashes and splits; `shared_ids` in `fixtures.rs`, on every store and backup of format 9; and the history checker on every seed.

## Attempts to break it

On five nodes, of which one was killed or paused every few seconds, 2,144 ids were each sent four ways at once: as transfers, holds and atomic batches, through different pools or none, all debiting one customer.
Each id had exactly one outcome, which every retry and a look-up under the customer gave again. No loser left a record, the balances were right, and no transaction was torn.
In the same run 1,234 named captures of holds with two debits raced their expiries. The 973 that committed did so before the expiry, and 261 were declined.

Books of 0.1.0 with clashing transfers, holds and batches, and a named capture, were upgraded, and restored from their backup. Each retry got its first outcome, and the committed ids were refused through another pool.
Refunds through either debited account shared one allowance. The id of an old decline was free under its second account, as the changelog says.

## The window of the backfill

The first fix let a transfer with one debit pass while the scan of old records ran, so it could still take an old id and charge again. No test held the scan still.
`an_old_id_charges_nobody_again_while_the_scan_is_stuck` does: it hides the first file of the archive that the scan needs. Without the second fix, its first request commits.
With it, a request waits for the pointers of its own accounts, which a node fills in from their histories.

Two older tests caught mistakes in that fix. A request that ran out of time while it waited said `unavailable` when the clocks were to blame: it now looks up its own id first, which fails as the request would.
And a node that had just restarted began a fill, and read the archive, before it had learnt that the scan was long done.
