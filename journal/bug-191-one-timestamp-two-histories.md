# Bug 191: reads at one timestamp can see two histories

Found by: a tester, on real processes.

## How it showed

A SQL transaction block was open on a node that ran on through a recovery from survivors. It read a payer as -1000 before the recovery, and the payee as 0 after it, with one `tallydb.snapshot` and no error.

## Cause

A snapshot is only a timestamp. A range that went back answers for that timestamp from the history that survived, and a request does not say which history its sender has seen.

## Fix

A SQL snapshot of the present knows when it was taken, and a range's descriptor says when the range last resumed. Once a snapshot is a second old, each page that is read at it is followed by a look at that descriptor.
If the range has resumed since, the query fails (`Client::check_not_revived_since`).

## Still open

A read that names its timestamp, through `at` or `tallydb.as_of`, gets the history that survived, whatever an earlier read at that timestamp got. No range can tell such a reader from one that begins after
the recovery, which must be served: audits, statements and backups of the surviving past need those timestamps. The same holds across a restore.

A block that was opened on an empty cluster also sees what a restore then loads, as a tester showed on real processes. It could compare the beginning of the books too. That was not tried, and has no test of its own.

## Test

`tests/faults/block_across_recovery.py`. `known_issue_191_two_reads_at_one_timestamp_agree_across_a_recovery` is expected to fail.

## Cost

After its first second, a query or block makes one more round trip for each page, and needs the range's leaseholder. It fails across a recovery even if nothing was lost.

## Attempts to break it

The first case now fails with an error, also after the revived range has been split, or merged with one that was not revived.
None of 170 blocks of over a second failed or disagreed with itself, in three runs on four real nodes of 64 MiB, amid splits, merges, kills and pauses, or after a recovery. A block that is open across a *restore* still gives two answers at one snapshot, though it names no timestamp, and the error after a recovery blames `tallydb.as_of`, which the user did not set.
