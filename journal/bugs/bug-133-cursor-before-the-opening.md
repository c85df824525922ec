# Bug 133: a statement's own cursor led to "no such account"

Found by: not recorded.

## How it showed

A statement, newest first, ended its page early after many holds, and gave a cursor. The request with that cursor was a 404.
On a real node, with `limit=1`, it took an account with exactly 24,044 holds and no entries.

## Cause

A read of history that is exactly full says to go on just before its last version, even if that is the account's opening. The fix of
[bug 77](bug-77-statement-behind-holds.md) made a cursor of that, when it was the page's last read.

## Fix

A statement ends at the account's opening.

## Test

`a_page_that_ends_early_gives_no_cursor_from_before_the_account_was_opened`.

## Cost

None.

## Attempts to break it

A checkpoint in the archive keeps versions with no cause too. But statements of an archived account on real nodes had all their entries, in pages of 1, 7 and 1,000 and oldest first,
and again after a restore.
