# An account with many holds and few entries had no statement

Found by: the audit of 4ba760e.

## How it showed

After 30,000 holds with no entry among them, every statement of the account was `unavailable` after 5 s.

## Cause

Holds make versions that are no entries. A page read on until it was full, within one deadline, and an error has no cursor.

## Fix

In both orders, a page ends with a cursor after 32 reads that met such versions, even if it is empty.

## Test

`a_page_does_not_read_on_through_any_number_of_holds`.

## Cost

A page that is short need not be the last. Only `next` says so, as was already the case with `details`.

## Attempts to break it

On a real node, 6,900 holds between two entries gave four empty pages newest first, and eight oldest first. All four libraries went on
through them in both orders, with details, and listed both entries.
