# The rest of a hold was declined for good, with money left

Found by: the audit of 4ba760e.

## How it showed

A hold debited 10 from one account and 90 from another. After a capture of the 10, a capture of the rest was `exceeds_hold`, and
one of the 90 by its legs was `invalid`. A hold with nothing left could not be ended by a capture.

## Cause

A capture had to debit the hold's payer. That leg named the transfer, told a capture from a void, and was the one row that checked
the rest. With nothing left there, the client sent the whole hold again, to have it declined.

## Fix

The payer's leg has none of those jobs. A capture belongs to its hold's payer and passes through that row, whatever it takes. Each
debited row checks its own rest, before anything else, and any other rest is a conflict. So a capture of the rest is never
`exceeds_hold`, and one of nothing is a transfer with no legs. The simulator now sends captures of the rest and of single debits,
and the checker works the rest out for itself.

## Test

`crates/testing/sim/tests/captures.rs`, from `the_rest_can_be_captured_once_the_payers_leg_is_used_up` on.

## Cost

A reader of the feed, or of a look-up, can meet a capture that has no legs, or whose payer is not among them.

## Attempts to break it

On three real nodes, each killed in turn, 546 holds had up to three debits and two credits. Captures of single shares raced captures of the rest.
No capture of the rest was `exceeds_hold`, and every hold was captured exactly. For a third of them, the look-ups, the retries and the feed
were compared: live, from the archive, and on a restored cluster.

One thing broke. The feed's JSON left `legs` out of a capture of nothing, though every `transfer` is promised to have it. It is now
`[]`, which `a_capture_of_nothing_has_an_empty_list_of_legs` shows. The libraries' scenarios and SQL's tests now have such captures too.

The load generator's gRPC consumer refused such captures too, so `tallydb lab chaos` ended with "cannot read the change feed". It now takes a
capture's payer from the change (`a_capture_is_read_even_if_it_takes_nothing_from_its_payer`).

On three and five real nodes, under kills, pauses, splits and merges, 20,000 random writes mixed such captures with voids, expiries, freezes, reversals and atomic batches.
A separate model replayed them by timestamp. It agreed with every outcome and reason, every balance and statement, and the feed.
