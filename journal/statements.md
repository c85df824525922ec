# A statement that can be sent

**Decision.** Every page has its period's opening and closing balance. The closing is the read that fixes the period's end, and the opening is one more read, made
while the entries are. A cursor carries the end. A run of business days is read in three stretches of commit time. **Status:** built. **Prior art:** Modern Treasury's
ledger account statements, and the `OPBD` and `CLBD` balances of ISO 20022's camt.053. The options below were only reasoned about.

## The problem

A trial as a wallet network needed three calls for one statement, and the opening was a 404 for an account opened since. Entries did not say who was paid,
or what was refunded. A business month had no lower bound, although imported history has only such dates.

## Where the balances come from

| Option | Why not, or why |
|---|---|
| Derive them from the page's entries | An empty page has none, and no page has both ends of a long period |
| Store them in the cursor | It saves a read on each later page. But a cursor is the reader's text, with only a checksum, and the node would repeat whatever it said |
| Read them for each page, and store only the end | Chosen. The end is a moment, which is checked against the history as the cursor's own place is |

Without the end, the second page of a period that is still open would close at another balance than the first. The end follows the cursor's old bytes, so stored cursors of the feed read as before.

Oldest first, an open period grows from page to page, as the last release promised. With `effective_after` it does not. An entry that is dated back before the
month changes the opening, and so every running balance, which would then not join up across pages.

## A run of business days

An undated entry counts on the day of its commit, and a dated one is in its day's tally. So commit time has three stretches. Before the first day begins and after the last
has ended, the entries are those of the days' own tallies. In between, they are the account's own, less those of the other days' tallies.

The first idea was to subtract two statements "through a day". That walks through all the account's earlier entries to find that they cancel. The second was to return one stretch for each read,
but reading oldest first halves its probe whenever a read says that there is more, and would have halved for ever at a stretch's border.

## A tenant's legs

A tenant can look up a transfer that its account paid, with all its legs, even if an unconfined token made it. A statement goes to the tenant's customer, so it has
only the legs inside the span. A deposit from outside has the account's own legs, which the entries show anyway.

## Moments

Reads of accounts, statements, holds and keys each checked their moment by hand, and three did it differently: keys were checked for a gap but not for the books' beginning,
unless they came through a gateway, and `submit_balance` not at all. They now take a `Moment` or a `CheckedWhen`, which only `client/src/moments.rs` makes.

## Pages in the libraries

A list's first page has 100 rows, and the later ones 1,000. A setting would give the same, but only to those who found it. Pages of 1,000 from the start would slow the
usual read, of a wallet's last few entries.
