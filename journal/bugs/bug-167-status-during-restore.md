# Bug 167: `status` succeeded while an interrupted restore kept every range shut

Found by: a tester, on real processes.

## How it showed

`restore` was killed while it was loading. Every read and write then got `unavailable`, as it should. But `status` succeeded and said nothing, so an operator
could move clients to a cluster that served nothing.

## Cause

A shut range has a leader and a lease, and commits. What a leaseholder says of its range did not tell that it was shut.

## Fix

A leaseholder's description of its range now says so. `status` fails if any range is shut, and says to run the restore again. Its JSON counts them, as `ranges.restoring`.
It makes no more calls than before.

We did not use `Client::range_contents`. That needs an admin's rights, goes through the ranges one by one, and fails if one has no leader.

## Test

`status_fails_and_says_why_until_an_interrupted_restore_is_finished`, in `crates/tallydb/tests/ports/backup.rs`.

## Cost

A range's description is one byte longer. That is part of format 9 for messages, so builds from before this cannot share a cluster, or a routing client, with later ones.
`status` also fails while a restore is running. `/readyz`, `range list` and the console still do not show that a range is shut.

## Attempts to break it

A restore into three real nodes was killed while it was loading, three times. In one of those, the nodes were then restarted singly and all together, and a shut range was split.
All 377 runs of `status` failed. Once the restore had been run again, all 77 succeeded, the first of them at once.
