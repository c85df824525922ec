# Bug 11: one bad bit on each of three nodes made them all set their stores aside

Found by: the audit of 4ba760e.

## How it showed

Each of three nodes had one flipped bit, each in another range. `tallydb range verify` read them all at once. The three stopped,
and came back empty, which is a lost majority in every range. With five nodes, no replica was left.

## Cause

Any checksum that failed in any query or compaction condemned the whole store, with its log, its votes and its sound ranges.

## Fix

A bad block now fails only the reads that need it. The engine notes where (`crates/core/storage/src/paged/damage.rs`), and leaves that partition out of
its compactions. The node marks the replica there as damaged (`crates/core/node/src/node/damage.rs`). That replica transfers its lease, and asks its
leader for a snapshot. It goes on voting and taking entries, and gives up its data only when the whole snapshot has arrived. It
keeps its log, and applies that again from the snapshot's index. So nothing needs to decide which node may go first.

A damaged log entry is treated alike. A replica that cannot apply it stops applying and never leads, but still knows each entry's term,
and so votes and appends until a snapshot takes it past the entry. A leader that cannot send it truncates its log past it at the next
flush, and the follower gets a snapshot.

A damaged replica does not count when a range asks whether it can spare a voter. `tallydb status` fails while there is one.

The simulator has the faults `BadBlock` and `BadEntry`, and a cluster has not settled while a replica that has peers is damaged.

Damage to what a store needs in order to open is [bug 102](bug-102-damaged-framing-costs-a-store.md). Two limits are left: a range whose replicas are
*all* damaged ([bug 106](bug-106-all-replicas-damaged.md)), and damage to the only copy of an uncommitted entry ([bug 107](bug-107-damaged-sole-entry.md)).

## Test

`crates/testing/sim/tests/damage.rs`, `a_compaction_that_meets_a_bad_page_says_where_and_the_engine_goes_on`, and
`tests/faults/bad_pages.py` and `tests/faults/bad_log.py` on real nodes.

## Cost

One more flag in each heartbeat response, and one more field in a node's report. A whole replica is copied for one page.

## Tried and failed

At first a damaged leader with no sound successor simply stayed. When all replicas were marked and only a follower could in fact
read everything, nobody was ever repaired. Now such replicas take turns to lead.

A replica with a damaged entry at first took snapshots only from a leader. A seed found that it could have the longest log after a
restart of all nodes, and then no leader was ever elected. Now it takes a rescue from any peer.

## Attempts to break it

400 seeds with only bad blocks, bad entries, splits, merges, moves, lease transfers, crashes and blackouts all passed. In 314 a snapshot repaired a replica.
`a_power_cut_at_any_moment_of_a_repair_loses_nothing` cuts the damaged node's power at 24 moments, and passed with no change to the system.

The black-box suite's `damageLiving` demanded that the damaged store be set aside, which a quick repair makes needless. It now demands either that, or a
replica that the node marked as damaged after the harm was done.
