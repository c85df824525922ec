# Bug 122: `status` gave no reason when a range stayed without a leader after lost disks

Found by: an attempt to break the fix of bug 17.

## How it showed

In random recoveries, `status` only counted a range as without a leader, or could not list the ranges at all, though every node was up.

## Cause

Only a revived range's leader reported trouble. There is no such leader if the trusted node had no copy of the range yet, or if the range split off and never reached a survivor.

## Fix

While a node is recovering from a lost disk, the directory names the first range, or gap between ranges, that has had no leader for six seconds although most of its
voters are up. It says which node needs `--trust-disk`, or else that a backup must be restored. `status` and `range verify` print that even if they cannot list the ranges.

## Test

`status_says_what_a_range_without_a_leader_needs`, `status_says_why_the_ranges_cannot_be_listed`, and `crates/testing/sim/tests/recoveries.rs`.

## Cost

None.

## Attempts to break it

In 28 simulated recoveries, `--trust-disk` was given too early, before the nodes had copied anything. Each time the directory named a node that needed it again. In 12 more the
directory itself had no leader, and so could give no reason. Of 220 other random recoveries, each became whole or gave its reason.
