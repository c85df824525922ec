# An amount that the payer's row measures

**Decision.** A sweep prepares its payer's row first and alone. That row measures the amount, and its vote gives it to the other operations and to the record.

**Status.** In use.

**Prior art.** TigerBeetle's balancing transfers, where one thread sees every account; Calvin's dependent transactions, which read first and retry.

## The problem

To empty an account, a client read it and then transferred. At 350 credits a second, 100 of 100 such sweeps left money behind, and 50 of 50 tries to close the account failed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read, and commit if the row is unchanged | That is the client's way with a retry, and never ends on a busy account |
| Read, and commit if at least that much is still there | It ends, but it moves what *was* available, and still cannot close |
| Freeze, transfer and close, as three transactions | A client that dies leaves the account frozen, and credits are declined for a reason that nobody chose |
| **The row measures** | |

## Why it is safe

- The sweep's intent is exclusive, so nothing else changes the row between the measuring and the commit.
- Except time: a hold can expire, and the commit's timestamp may be well above the row's. So the vote also has the next expiry, and if there is one the coordinator checks it before it commits,
  and otherwise measures again. That takes two rounds, and only a payer with holds pays for it.
- The staging record is logged after the measuring, with the amount in its memo, and every intent has a plain amount. Recovery needed no change.
- A first row in another range usually answers before its intent is durable. A sweep's may not, since a successor could measure another amount than the payee was given.
- A transfer that meets a busy row retries with that row first. A sweep cannot, so it waits there instead, under wait-die's rule. Two accounts that sweep to each other both finish.

The first version resized a plain use of an allowance, but the ledger builds a sweep's as a series of one. So a sweep that reversed spent all that it had asked for. The cross-check of a
random run called that transaction torn, and the black-box suite saw the false decline that followed.

The core does not read memos. It overwrites their last eight bytes, which the ledger keeps for that.

## What "available" means

It is the account's `available`, and not that plus its credit limit. A payout that drew on a shop's credit line would be a loan that nobody asked for.
With nothing available, a sweep commits with zero: a decline would make a nightly job treat an empty account as an error.

A closing with `sweep_to` leaves two records at one timestamp, a transfer and a change, by the claim that atomic batches use. So statements, SQL and the feed's readers
needed to learn nothing: only a `transfer` moves money, as before.
