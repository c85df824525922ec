# Bug 242: three texts of the command line misled

Found by: a tester who followed the guides as a new user (a model), on 05fafd51.

## How it showed

- A capture of 69 from a hold of 60 was told "must be 1 to -60".
- A statement that ended before its account was opened said "there is no account 300".
- Under "voided", `hold show` had a table of what had been captured, with no label.

## Cause

The bound was the debited leg with its sign. The commands had their own words for a missing account, which ignored the moment.

## Fix

The bound has no sign. The commands and `GET …/metadata?at=` use the words that the other reads of the past use. The table has a label.

## Test

`an_account_that_was_opened_later_is_not_said_to_be_missing_now` and `a_holds_amounts_are_shown_for_what_they_are`, in `crates/tallydb/tests/ports/printing.rs`.

## Cost

None.
