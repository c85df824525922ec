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

A recovered or restored cluster has a history of its own, and a gap in which a read must name it. A session keeps to the first history that it saw. See [histories.md](../histories.md).

## Tests

`two_reads_at_one_timestamp_never_disagree_across_a_recovery` was the expected failure. For a restore there are `a_read_in_the_gap_must_name_its_history`, `sql_reads_in_the_gap_only_once_the_history_is_named` and
`whoever_read_a_blank_cluster_is_refused_once_it_is_restored`.

## Attempts to break it

After 12 recoveries of real labs that opened, and after restores of their backups, a moment in the gap was sent as `at`, `after`, `through` or `cursor` over HTTP, as `tallydb.as_of`, to four commands, and to the Python library.
Each was refused, and was answered once it named the history. A transfer that expected the old history was refused.

## What is left, and why it is no wrong answer

A timestamp later than the new cluster's opening is not refused. The answer is then exactly the commits at or before it of the cluster that was asked, and the reply names that history. Each cluster keeps promise 3.
Only a caller that carries the timestamp from one cluster to the other, and names neither, sees two answers. There are two ways for the old cluster to have given out such a timestamp:

- **It ran on** past the opening.
- **Its clock lied,** by more than the time from its stop to the opening. A recovery opens above all that its survivors logged, but nothing is known of what only lost disks had, or of what came after a backup.
  The promises named only the first way, and now name both.

There is no third. With honest clocks, a cluster that has stopped gave out nothing more than 2ε beyond that moment, which is 1 s at the limit. A restore waits 2 s between shutting its ranges and opening them (`BLANK_FOR`).
A recovered node serves no sooner than 1.4 s after its start, as any restarted node does (`max_lease_ahead`).

No fix is small. The request is byte for byte that of a program which got the timestamp from the new cluster, or from its own clock, and which 0.1.0 promised to serve. Refusing it would take `at` away from every plain
program, for good, after one restore. Marking all timestamps as cursors are marked would refuse one honest read in a million, and their low bits are taken by lanes.
