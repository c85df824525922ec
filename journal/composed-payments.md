# Composed payments

**Decision.** References, reversals and named captures are extra operations in a transfer's own transaction. An atomic batch is one
transaction that *claims* its other transfers' ids, so that each ends with an ordinary record.

**Status.** In use.

**Prior art.** Unique indexes; escrow (O'Neil, 1986); TigerBeetle's linked transfers; card networks' multi-capture.

## The problem

Tried as a payments engineer would, the ledger could not compose. "Fund, then pay" in one batch was declined 0 times in 40 on one
range, and 95 times in 100 once ranges had split. One order was refunded twice. A second capture of the same amount said `captured` and
moved nothing. A payment could not be found without its payer. The cure had to be as safe under retries as a transfer, and add nothing to
a plain one.

In each table below, only the last option was built. The others were dropped on paper.

## Atomic batches

A transaction has one record, under one id. But every transfer of a batch must stay idempotent by itself: sent again alone, it must not
be paid twice.

| Option | Why not |
|---|---|
| One record for the batch | A transfer that is sent again alone finds no record, and is paid again. |
| A guard row for each id | Plain transfers would all have to check it. |
| First a small transaction for each id that points to the batch, and then the batch | A crash in between leaves ids used but with no outcome. SQL and the feed would have to follow pointers. |
| **The other ids are participants** | |

A claim is an exclusive intent whose key is an id. It reuses the intent's logging, recovery and hold on the safe time, and ends as a
record. It goes through the id's coordinator, which keeps the id open meanwhile. A plain transfer looks its id up among the open ones
anyway, so it makes no new look-up. We had hoped to leave the transaction code alone, and this is where that failed: about 200 lines.

Each account gets one operation with its legs in order, judged by its lowest point. Its version lists them as tied writes, which
until now only a lying clock could make, and which statements, backups and SQL could already read.

**Declines were the hard part.** They too must reach every id, so a refusal waits until all claims are prepared. A claim can be stamped
above the refusal, and no record may appear below its intent. Retrying until the two agree could go on for ever over a slow link. So such a
record takes the later timestamp and says only `batch_declined`, which is true at any time. 42 of 400 seeds met this.
That was [a bug](bugs/bug-26-batch-declined-for-no-reason.md), and the refusing row is now asked again.

## Reversals and captures

| Option | Why not |
|---|---|
| Read the total so far, and commit if it is unchanged | Refunds that race would conflict, and need a loop in every client. |
| Open a counter with a lone write, and then add to it | Another round, and another kind of write to validate. |
| **An allowance: a counter whose row the first use makes** | |

A partial capture takes from the reservation and leaves it in force. The row keeps what was taken beside the reservation as it was
made, so that a capture still names it exactly, and operations stay the size that they were.

A capture's id could have been scoped to its hold. Then a payer and an id would no longer name one transfer in statements, SQL and the
feed, and a refund would need a third field. So a named capture is a transfer, at the price that its id must be unique for the payer.

## Which reason comes first

A duplicate payment often finds its payer's money gone too. `insufficient_funds` is then true, but suggests that the order is unpaid. So a
reference or an allowance is prepared first, wherever its row is, for one more round trip.

Commit wait hides that trip. On an idle simulated cluster, with 1 ms hops and ε = 4 ms, three tries of each:

| Request | Answered after |
|---|---|
| A plain transfer, one with a reference, or an atomic batch of two | 10.0 to 10.2 ms |
| A reversal, which first looks its original up | 12.2 to 12.5 ms |
| An atomic batch that is declined, and then looks each id up | 17.4 to 17.6 ms |

## Oldest first

History is stored newest first. Reading it forwards would need a second cursor through pages, runs, epochs and ranges. Instead the client
searches for a stretch of time that one backward read covers. It costs several reads for a page, and nothing in the engine.

## Wrong guesses

These were in the new checks. Sweeps of seeds found the first two, and a chaos run the third.

- The checker held a read of a reference to the last change of the owner's account, which that read never sees: about one seed in 400. It now
  vouches for the owner's commit.
- With a lying clock, an ordered batch's timestamps need not rise. The simulator excused the requests of that time, but a later retry
  repeats their timestamps: one seed in 4,000.
- The recorder of the feed over gRPC dropped a capture's `hold`, by which named and unnamed captures were now told apart.

## What is not known

References are rows, so every epoch's checkpoint repeats them all. That cost has not been measured for a ledger in which every transfer has
one. Nor has the plain transfer's CPU been measured before and after. A test pins its memo and its operations.
