# Bug 207: a hold's expiry and its second account were hidden

Found by: using the ledger as a card issuer would.

## How it showed

Placing a hold again with a longer life answered `held`, and extended nothing. HTTP and gRPC showed that in `expires_at`, but all four libraries dropped the field. And money could be held against an account that no hold was listed under.

## Fix

The libraries' receipts have the expiry, and the command line says when a hold was first placed for another time. Making another duration an `id_conflict` was rejected: a program may rightly send the time that is left.

A hold is found under each debited account by its [pointers](../one-id-for-each-account.md). The list of an account's holds needed no index. The account's row has each reservation's timestamp, and its version at that timestamp
names the hold. So the list has holds of format 9 too, and costs a write nothing. SQL keeps one row for each hold, so that sums count it once, and has `hold_legs` beside it. An array of accounts would not do, since `ANY` takes no column.

Two more answers misled. A look-up of a transfer by a hold's reference now says that the hold has it. Opening an account again gives its `state`, which shows if it is closed.

## Tests

`a_hold_is_listed_found_and_ended_under_each_account_that_it_debits`, `answers_say_what_a_repeated_or_misplaced_request_found`, and a scenario for the libraries. In the simulator, each list must be exactly the holds that the model has in force.

## Cost

A page takes five to seven small reads for each hold.

## Attempts to break it

After [the races of bug 201](bug-201-one-id-charged-twice.md#attempts-to-break-it), each customer's list, in pages of seven, was exactly the holds that had been placed. Holds of 0.1.0 were listed under their second account,
after an upgrade and after a restore, even where two had one id. The libraries were read, and not run.
