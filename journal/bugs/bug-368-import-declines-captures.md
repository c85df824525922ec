# Bug 368: `import` had captures declined that it used to refuse early, or to take

Found by: a fixer (a model), by reading. The fixes of bugs 275 and 287 caused it, and no release had it.

## How it showed

A partial capture of 6 from a hold of 5 stopped the import at its line with `exceeds_hold`, and used up its id. A capture of nothing on a frozen account, which 05fafd51 committed, stopped it with `account_frozen`.

## Cause

The first pass relied on a refusal that had become a decline. And the ledger no longer allows what an old feed can have.

## Fix

The first pass counts what each hold has left, and refuses a capture of more, unless it may go over. It now also notices two captures that are too much together. A capture of nothing is sent with `force` if the file has frozen its account.

## Test

`a_capture_of_more_than_is_left_refuses_the_file` and `a_capture_of_nothing_that_passed_a_freeze_in_the_old_books_is_imported`, which failed without the fix.

## Cost

Such a capture of nothing shows `force` in the new books, and a retry of it has none.
