# Bug 220: an account with many holds needed the archive

Found by: checking [the new form of holds](../many-holds.md) against the promises, on real nodes. It was never released.

## How it showed

An account had 40 holds, of which 20 expired. Its history was archived, the nodes restarted, and the archive was taken away. Its balance, and a debit that needed the expired money, were then `unavailable`.
The promise is that balances and new transfers need no archive. No answer was wrong.

## Cause

An index of reservations is rebuilt from the account's last versions, and an eviction kept only the very last. I knew that, and wrote it into the manual as a limit, without seeing that it broke a promise.

## Fix

An eviction also keeps the versions that the last one's summary needs, and a read of those does not go to the archive. Later summaries need only later versions, so they are covered too.

Only an engine that has the row's head may rely on that. In a range that begins in the middle of those versions, the newest has a summary that reaches further back than was kept, and a statement would silently lack entries.
So a split by size no longer cuts there.

Holding the archive back instead would have kept all of a range's history on its disks for as long as one hold lasts, which is up to a year.

## Cost

About one version for each hold stays on the nodes until the account is next written. Each range of old history that was split off a busy pool keeps as many for good, since it may be merged back.

## Tests

`an_account_with_many_holds_is_read_and_pays_while_the_archive_is_down`, which fails at its first read without the fix, and `no_cut_lies_in_the_log_of_a_rows_reservations`.
