# Bug 119: after `--trust-disk`, two histories of one range mixed

Found by: an attempt to break the fix of bug 17.

## How it showed

In random recoveries, replicas applied different entries at one index, and some nodes panicked. It took a replica that had the lost commits, and came back
after the survivors had elected a leader.

## Cause

Both histories had the same range id and used the same terms. Raft takes two entries with one index and term for the same, and never replaces a committed one.

## Fix

An election that needs `--trust-disk` begins a new branch of the log, whose number is the high half of the term (`group/branch.rs`). A replica votes only within its
branch, or one that it has voted in. It joins a later one by voting for the leader that begins it, or else by a snapshot, which never replaces a newer descriptor.

## Test

`a_replica_that_has_lost_commits_is_kept_and_does_not_mix_them_into_the_new_log`, and `crates/testing/sim/tests/recoveries.rs`.

## Cost

A replica that misses that election needs a snapshot. If it has applied commits that the branch lacks, it [is kept](bug-144-earlier-try-takes-over.md#a-version-vector-of-writes) until its node is emptied. A revived range's terms take up to five bytes more.

## Tried and failed

Only reasoned about: numbering a branch by the one before it. Two candidates with different logs would then share one, so the number includes the candidate's id.

## Attempts to break it

A branch's first leader was killed, or cut off, within 10 ms of its election. Two replicas had its first entry and three had not. Neither side would vote for
the other, so the range stayed without a leader in 11 of 16 runs. A replica now also answers candidates on a branch that it has voted in:
`a_range_goes_on_if_the_first_leader_of_a_branch_fails_at_once`. After a restart it remembers only its last vote, so several failures in a row could still
leave a range waiting for `--trust-disk` on more nodes.

A node that drops a branch now also ends its term there, so that its vote cannot make its next replica follow that branch. No run showed that happening.

Every use of a term outside the range's own code was read, and none narrows it.

A node whose disk was emptied or put back gave a second revival the number of its first. Trying a recovery again, from copies of the survivors' disks, did that at
once. A replica left from the first try would have passed for one of the second. The number now rises by a random step, so the same node repeats one with a chance of 1 in 65,536, or more once a range has had many branches:
`no_two_recoveries_from_the_same_survivors_begin_the_same_branch`. A revived range's terms now take up to nine bytes.

`a_range_goes_on_if_the_first_leader_of_a_branch_fails_at_once` was run again without its fix, and failed.

The random step left one hole: two tries were told apart, but not put in order. That is [bug 144](bug-144-earlier-try-takes-over.md).
