# Bug 191: reads at one timestamp could see two histories

Found by: a tester, on real processes.

## How it showed

A SQL transaction block was open on a node that ran on through a recovery from survivors. It read a payer as -1000 before the recovery, and the payee as 0 after it, with one `tallydb.snapshot` and no error.
A block that was open on a blank cluster likewise saw what a restore then loaded.

## Cause

A snapshot was only a timestamp. A range that went back answered for that timestamp from the history that survived, and a request did not say which history its sender had seen.

## The first fix, which was half of one

Once a SQL snapshot of the present was a second old, each page was followed by a look at the range's descriptor, to see whether it had been revived since. That cost a round trip for each page, and needed the leaseholder.
None of 170 blocks then disagreed with itself, in three runs on four real nodes, amid splits, merges, kills and pauses.

It did nothing for a read that named its timestamp, or for a restore. We wrote that no range could tell such a reader from one that began after the recovery, which must be served. That was true only while a request could name nothing but a timestamp.

## Fix

A recovered or restored cluster has a history of its own, and a gap in which a read must name it. A session keeps to the first history that it saw. See [histories.md](histories.md).

## Tests

`two_reads_at_one_timestamp_never_disagree_across_a_recovery` was the expected failure. For a restore there are `a_read_in_the_gap_must_name_its_history`, `sql_reads_in_the_gap_only_once_the_history_is_named` and
`whoever_read_a_blank_cluster_is_refused_once_it_is_restored`.

## Attempts to break it

After 12 recoveries of real labs that opened, and after restores of their backups, a moment in the gap was sent as `at`, `after`, `through` or `cursor` over HTTP, as `tallydb.as_of`, to four commands, and to the Python library.
Each was refused, and was answered once it named the history. A transfer that expected the old history was refused.
