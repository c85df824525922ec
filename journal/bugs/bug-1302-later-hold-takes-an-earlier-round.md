# Bug 1302: an import let a later hold overtake one that waited for its payee

Found by: a tester of imports (a model), in one of 1,237 random files that it compared with the same requests sent one by one.

## How it showed

An account had 1,000. A file opened a payee, held 600 for it, and held 700 for another. The 700 was held, and the 600 was declined for good.

## Cause

[The fix of bug 1221](bug-1221-import-declines-a-good-hold.md) ordered the lines of one round. A hold that waited a round for another account was still passed by later ones.

## Fix

In a file that is no export, a hold goes in no earlier round than its account's last hold, and a capture in none before the last capture into its payee.

## Cost

Such a file may take more rounds, above all if many captures have one payee. That was not timed.

## Tests

`of_two_lines_that_do_not_both_fit_the_later_is_declined`, and `tests/faults/imports/later_hold_takes_an_earlier_round.py`.
