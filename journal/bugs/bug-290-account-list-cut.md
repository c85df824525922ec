# Bug 290: `account list` stopped at 50 accounts in silence

Found by: a tester who followed the guides as a new user (a model), on 05fafd51.

## How it showed

Of 72 accounts it printed 50, just as it prints a whole list.

## Cause

It read exactly `limit` accounts, and printed them as `balance` does. The other lists say when there is more.

## Fix

It looks for one more account in the same snapshot. If there is one, it prints the `--from` and `--at` with which to go on, and `--json` has that account as `next`.
Reading `limit + 1` at once would have refused the largest `limit`.

## Test

`a_list_of_accounts_that_is_cut_says_where_it_goes_on`, in `crates/tallydb/tests/ports/printing.rs`.

## Cost

One more short scan for each page.
