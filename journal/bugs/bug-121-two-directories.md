# Bug 121: two directories went on side by side, or the older took the newer one's place

Found by: an attempt to break the fix of bug 17.

## How it showed

The survivors revived the directory while most of a newer one was down or cut off. When that came back, each kept its own nodes, or the newer gave the older leave to
resume. Ranges that had lost nothing stayed short of replicas, and `status` asked for a restore.

## Cause

The roll call ignored newer replicas of the directory, as if they could have no majority. A node kept to whichever directory answered it. Nothing ever removed a revived range.

## Fix

- A revived directory does not resume while most voters of a newer one have their replicas.
- A directory's greeting to a silent node carries its route, so every node comes to report to the newer.
- If newer ranges serve all the keys of a revived range, the directory has every node drop that branch. A node also drops a leaderless branch when the true leader offers it a snapshot.

## Test

`ranges_that_went_back_for_nothing_give_way_to_their_true_history`, and `crates/testing/sim/tests/recoveries.rs`.

## Cost

A field in frames, and one in the answer to a report. Until they meet, both directories serve their own range, which holds no account: the revived one must
run the roll call. The simulator's check of leases leaves that range out in these two tests.

## Attempts to break it

A revived directory serves, so it can move, and a late report of its own older state might have it drop its own branch. That takes two such reports, with
a roll call between them. In 18 runs, its replicas were moved while its leader's messages were delayed, repeated or unanswered. None dropped it.
With the reports handed to it, it did: see [bug 131](bug-131-wrong-branch-abandoned.md).
