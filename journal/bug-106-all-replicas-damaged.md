# Bug 106: a range whose replicas are all damaged is not repaired

## How it showed

In the simulator, each of three replicas had one bad page. Every record could be read on some node, but a minute later all three were still damaged.

## Cause

The unit of repair is a whole snapshot ([bug 11](bug-11-one-bad-bit-costs-a-store.md)), and no replica can read one.

## Fix

A damaged follower now fills the gaps in a damaged leader's snapshot from its own data (`crates/core/node/src/replicas/snapshot/receive.rs`). Each side reads up to
its next bad page, and the other goes on from there. Both views must be as of the same entry, so the leader holds its proposals back until the follower is level.
The repaired replica then takes the lease, and repairs the others.

## Still open

- Each replica evicts archived history in its own time, so two replicas at one entry need not have the same data. A range with archived history is not put together.
- A page covers a span of keys, and a lost table file may cover all. If the bad spans of every two replicas overlap, neither can go on, though each record may be on some node.

Nothing is given up then, and the replicas take turns to serve what they can read.

## Test

`replicas_that_are_damaged_in_different_pages_repair_each_other`, at rest and under load. `known_issue_106_damaged_replicas_with_archived_history_repair_each_other` is expected to fail.

`a_range_whose_replicas_are_all_damaged_keeps_them_and_says_so` damaged a random page on each node, which is now often repaired. It now damages the same record on all.

## Cost

Three new steps of a snapshot. While a range's leader and a follower are both damaged, its writes wait for 0.4 s in every 10 s.

## Attempts to break it

In 60 simulated runs, every one of three or five nodes had one or two bad blocks, chosen at random, while payments went on. A quarter of the runs had power cuts too.
Gaps were filled in 58. Only 25 were wholly repaired, and the rest once the blocks could be read again. The replicas and the books were right in all.
