# Bug 191: reads at one timestamp can see two histories

Found by: a tester, on real processes.

## How it showed

A SQL transaction block was open on a node that ran on through a recovery from survivors. It read a payer as -1000 before the recovery, and the payee as 0 after it, with one `tallydb.snapshot` and no error.

## Cause

A snapshot is only a timestamp. A range that went back answers for that timestamp from the history that survived, and a request does not say which history its sender has seen.

## Still open

A range cannot refuse all timestamps from before its revival, since audits, statements and backups of the surviving past need them.
A block could check its history after each statement, as a feed does since [bug 190](bug-190-feed-in-another-history.md). That was not tried.

## Test

`known_issue_191_two_reads_at_one_timestamp_agree_across_a_recovery` is expected to fail. It makes a block's reads, but not through SQL.
