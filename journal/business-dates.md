# Books by business date

**Decision.** A dated transfer also adds each leg to a *tally*, a counter for its account and day. A transfer with no date does nothing new. A closed period is one row, which only dated transfers check.

**Status.** In use. It misses its target of 50 ms at a million entries: see [the figures](../docs/measurements/cards.md), and "What is still slow".

**Prior art.** Bitemporal tables, with valid time and transaction time; indexed views that are kept up by escrow.

## The problem

One account's balance through a date was a join in SQL, which took 3.3 s at a million transfers. Nothing could lock a month. And a plain transfer must not pay for either.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| An index entry for each leg, by date | A balance still reads every entry |
| A tally for every transfer | It doubles the rows of a plain one |
| Sums by day inside the account's row | Every later version repeats them, plain ones too |
| Tallies by year, month and day, each read by key | Three more rows for each leg, in place of one |
| **Tallies by day, of dated transfers only** | |

What makes the last enough is that undated entries are already in order of date. Their sum through a day is the account's balance as that day ended, less its tallies at that moment.

## The order of a statement

Sorting by date is what an accountant might expect. But a day's undated entries would have to be picked out from among all that were committed on it, and on the day of an import those are millions. In order of timestamp, only post-dated
entries are ever skipped, and cursors stay what they were. A tally's versions list its entries, so the rest is a merge of the tallies that were written last.

## Dates that 0.1.0 stored

They have no tallies. Adding to tallies afterwards would give those writes the wrong timestamps, and so wrong answers with `at`. The scan that gives old transfers their pointers therefore writes one row for each such leg, which has the true timestamp
in its value. A read by date waits until that scan is done.

## Closing

Undated transfers check nothing, so a day that has not ended cannot be closed. The record of a closing lies under account 0, since the feed reads only accounts' keys.

In an atomic batch the earliest date answers for all. The first version sorted a row's steps by date and then, if any transfer had an account in two legs, again by place, which undid that.
A transfer then committed into a closed day. One of 100 random runs showed it, and none of the written tests.

## What is still slow

- **A scan for old entries, though there were none.** A scan at the present waits for a log entry. With one read of a mark in its place, a balance at 100,000 entries went from 39 to 27 ms, on a machine with a load average of 120.
- **The scan of the tallies.** The guess was that 365 rows cost the same however many versions they have, since a scan skips a row's pages. It went from 18 to 75 ms with ten times the entries. From the code, and not from a profile: the write buffer is thousands of small runs,
  a scan merges them all, and a run has too few versions of any one row to skip. If so, the buffer's size bounds it, and the tallies by year and month would not have it, since a read by key uses the buffer's hash index. Try those first.
- **Oldest first** searches for a stretch of time that fits a page, and each probe scans the tallies again. It should merge their histories forwards.
- **An audit** waits for the safe time, as any does.
