# Bug 119: after `--trust-disk`, two histories of one range mixed

## How it showed

In random recoveries, replicas applied different entries at one index, and some nodes panicked. It took a replica that had the lost commits, and came back
after the survivors had elected a leader.

## Cause

Both histories had the same range id and used the same terms. Raft takes two entries with one index and term for the same, and never replaces a committed one.

## Fix

An election that needs `--trust-disk` begins a new branch of the log, whose number is the high half of the term (`group/branch.rs`). A replica votes only within its
branch. It joins a later one by voting for the leader that begins it, or else by a snapshot, which never replaces a newer descriptor.

## Test

`a_replica_that_has_lost_commits_is_replaced_and_does_not_mix_them_into_the_new_log`, and `crates/testing/sim/tests/recoveries.rs`.

## Cost

A replica that misses that election needs a snapshot, and loses any commits that only it had. A revived range's terms take up to five bytes more.

## Tried and failed

Only reasoned about: numbering a branch by the one before it. Two candidates with different logs would then share one, so the number includes the candidate's id.
