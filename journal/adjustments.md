# Changing a hold that others quote, and forcing a debit past escrow

**Decision.** An adjustment revises a hold's reservations in place, and writes the hold's new terms to a row of their own. Every capture and void checks that row. A forced debit
that does not fit waits for the debits under way.

**Status.** In use.

**Prior art.** Incremental authorization on card networks; optimistic concurrency control.

## The problem

An issuer could not raise a hold, take a tip, or post a clearing that its network does not let it decline. The way round was to void the hold and then transfer, and a
spender who kept trying won that race 93 times in 100.

The hard part is that a capture *quotes* its hold: the amounts bound it, and every one of its operations carries the hold's expiry. A decline is kept for good. So a capture
that was built just before an extension must not be recorded as `hold_expired`, and the row that refuses it may be the payee's, which knows nothing of the hold.

## Where the terms are kept

Only the last was built.

| Option | Why not |
|---|---|
| A new hold that replaces the old | The id changes, and the client must follow a chain to retry a capture |
| The payer's row says "changed" if it has a later reservation of the same owner | An account with 250,000 holds needs a second index, by owner. A reader still needs somewhere to find the terms as of a past moment |
| A capture first goes in a form that records no decline, and again if the hold has really ended | Two more round trips for each decline, and the bounds on credits would still be stale |
| **A row for the terms, which exists only once the hold has been adjusted** | |

A stale capture then ends as a conflict, as a general transaction does, and the client works it out again. The coordinator already kept a refusal back until the
other votes showed the reads to be good. That rule now covers every ending, so the special case for captures of the rest went.

It costs each capture and void one more row, with no version. A capture that is bound to be declined also waits for its payee's vote.

The first version read the terms beside the hold, before every capture, on the guess that a read in parallel is free. It is not: in `a_capture_that_reaches_the_payee_too_late_is_declined`,
the capture then reached even its payer too late. So a capture now supposes that its hold is as it was placed, and only that of an adjusted hold pays, with one conflict.

Three things were not obvious:

- **A check had no deadline.** A transaction commits at its highest vote, so a check that is stamped late could carry a capture past the expiry. `CheckBefore` has one.
  For whatever else has none, such as the action log's row, the coordinator keeps the deadline, as it did for claims, at the price of a second round.
- **An adjustment quotes what has been captured.** A new leaseholder may settle its intent before it has rebuilt the row's index of reservations, and could not then tell.
- **A capture can arrive with the new terms before the revision has settled** on a second debited row. It waits there, where at first it would have been told that nothing was reserved.

An adjustment's id is unique within its hold, and not among the payer's. Networks number increments from one for each authorization.

## A hold that reverses

Spending the original's allowance only at the capture is simpler, but a refund during the dispute would then make the capture fail, and a hold exists to prevent that. Spending it
at the placing cannot be undone by an expiry, which writes nothing. So the hold *reserves* in the allowance's row, with the same reservations that accounts have.

## Force

The first idea was to skip the test of the minimum. That is wrong under escrow. An ordinary debit is admitted at one timestamp and may commit at a later one, so a forced debit
that was admitted after it can end up before it, and the ordinary one then overdraws. A forced debit that fits however the others end goes ahead. One that does not waits until every
undecided intent on the row is itself forced. `a_forced_debit_does_not_take_the_room_of_one_that_is_under_way` stages that.

## An account in two legs

Summing the legs would have been five lines, but a shop wants the sale and the fee as two entries. A transfer therefore uses the operation that atomic batches have, with credits
first. Holds do sum them: a partial capture could otherwise take the fee without the sale, which no reservation covers.

Reversals of such a transfer are bounded by account *and direction*. With the net as the bound, refunding a sale of 1,000 and keeping its fee of 30 would exceed the original.
