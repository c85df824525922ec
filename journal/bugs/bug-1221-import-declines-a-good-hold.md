# Bug 1221: an import declined a good hold for good, and placed the bad one after it

Found by: a tester of clients (a model).

## How it showed

In a file of one's own, an account with 100 had a hold of 60 and then one of 70. The import stopped at the first, whose id was then spent, and the 70 was held. Two captures into a payee with a `max_balance` swapped likewise.

## Cause

An account's holds went side by side, and so did the captures into one payee. They commute only if all fit, which is known only of an export's.

## Fix

Before each round of any other file, the import reads the accounts that several of its lines share. If one has limits, or lacks the money for all its holds, its lines go in order, up to the first that fails (`import/contention.rs`).
To send them in order always would have taken one commit for each capture into a shop's account.

## Cost

One read for each shared account in each round. The holds of an account that has limits, and the captures into it, take a commit each. So may those of a file that is run again, since its holds have taken the money by then.

## Tests

`of_two_lines_that_do_not_both_fit_the_later_is_declined`, and `tests/faults/imports/import_declines_a_good_hold.py`.
