# Bug 27: a restart on a wrong clock forgot a read

Found by: the audit of 4ba760e.

## How it showed

Nodes restarted on clocks that were behind the ones that they had served on. A later transfer was stamped below a balance
that had been read, so the balance at that timestamp changed. And strong reads of funded accounts said "no such account". Two commits could also get one timestamp.

## Cause

Reads were protected only by the voters' promises of a lease, which a restarted voter assumes from its clock. And a strong
read took its timestamp from the clock, even when the range's own log was far ahead of that. A node kept clear of its earlier timestamps by its clock alone.

## Fix

No row is read above the range's logged *ceiling* (`range/src/leader/ceiling.rs`), by the leaseholder or by a follower. The
leaseholder logs it 1.2 s ahead, and only while the range is being read. Each voter tells a new leader whether it may have
forgotten promises, and the ceiling stands in for those alone. So an ordinary failover does not wait for it. A blackout does not
either, since a restarted voter assumes at least 1.2 s anyway.

A strong read waits for the clock to reach the floor that the tenure inherited. It is refused as `clock_uncertain` while the
log is further ahead than honest clocks allow.

A node claims its timestamps in *blocks* (`node/src/store_guard/timestamps.rs`), which ride on the marks that its log already gets. Log entries leave the node only
once the blocks of all its timestamps are synced. A later incarnation stamps nothing in those blocks.

A store that may have forgotten its blocks stamps in [another lane](../timestamp-lanes.md), and [every reboot](../boot-tokens.md) makes such a store. In 0.1.0 a timestamp named its node, and a new store took no writes until a
roll call had told it the highest timestamp in any range's log. The sections below, from "Cost" on, are about that release.

## What stayed open in 0.1.0

A node could repeat a timestamp if its whole volume was rolled back, no node that could show that had reached it since ([8](bug-08-rolled-back-volumes.md)), *and* its clock was
behind timestamps that it gave out. `a_rollback_that_no_peer_can_show_repeats_no_timestamp` was expected to fail, and now passes. Lanes give up one premise of the proof below: after a loss of power,
X must reach the directory once before S can commit.

No check can close this while timestamps are divided among nodes, and a range goes on without the others. Let node X vote in ranges R and S, which have no other voter in
common. Let X have the only clock in either that is certain enough to lead. Take two executions that are the same up to a moment s, at which X is cut off from all but R's voters.
R's other voters can reach no node outside R from then on.

| | Harmless | Harmful |
|---|---|---|
| At s | X loses power | A snapshot of X's volume is made |
| From s to u | Nothing | R commits a transfer, which X stamps t. Then X loses power |
| At u | X starts, and reaches only S's voters | The same, but X starts on the snapshot |
| After u | S commits a transfer, which X stamps t | The same |

In the first, S has all its voters and no disk has forgotten anything. So [promise 5](../../docs/promises.md#5-without-a-majority-or-with-too-uncertain-a-clock-it-waits-or-refuses) has it commit, and t is
whatever X then chooses. In the second, R has all its voters, so it must commit too. Its clocks may lie, so let them read what makes X choose t, which is one of X's own. S's other voters get no
message from s to u in either, and from u on X has the same bytes in both. So S's voters have the same states, clocks and messages in both, and commit at t in both.

No record that a quorum keeps can help, since R's quorum has it and only S's is asked. Nor can chance: if X chose t at random, a tie would be rarer, but some pair of executions would still have one.
The argument leaves two ways out:

- Have S wait for R after a plain restart. That was tried, and is below.
- Divide timestamps among ranges. That was tried too, and is below. It is *not* impossible, but it limits the number of ranges. If n ranges may each commit r transactions a second without hearing from each other,
  no two may be able to choose one timestamp, so n × r is at most 10⁹. That is 10,000 ranges at 100,000 a second. Today neither has such a limit.

## Test

`nothing_is_ever_stamped_below_a_strong_read`, `nothing_is_ever_stamped_below_a_follower_read`,
`a_leaseholder_whose_clock_is_behind_its_own_log_does_not_deny_an_account` and their neighbours in
`crates/testing/sim/tests/reads_and_clocks.rs`. The simulator's seeds no longer drop reads from the history after such a restart.

`crates/testing/sim/tests/unique_timestamps.rs` has a restart, a power cut before a block is synced, a lost disk, and a trusted copy. Each fails without its part of the fix.
Every simulated run now ends by checking that no two commits share a timestamp.

The blocks also keep a node above the reads of its own past, which hid the ceiling from the scenarios that test it. In those, the payment is now stamped by a node that was
down during the read. They fail again without the ceiling.

## Cost

- A range that is being read logs an entry every 0.6 s. The first read after 1.2 s without one waits for that entry to commit:
  7.1 ms in place of 4.3 ms in the simulator, with 1 ms between machines.
- A follower read above a range's last write and its ceiling goes to the leaseholder, and is refused if the range has no majority.
- A failover that needs a voter which has only just caught up, or one with `--trust-disk`, can take up to 1.2 s.
- After a fast clock has stamped something far ahead, the range refuses strong reads until that time is near.
- The range's state and the heartbeats' responses each have one more field, and the log has one more command.
- A commit that is stamped outside its node's synced blocks waits for one more sync. That takes a row whose floor is over half a second ahead, or a disk that has just stalled.
- A node whose clock is inside one of its earlier blocks takes no writes. With honest clocks that is over by the time that it may lead, or up to 3 s later on slow disks.
- A node on a new store takes no writes while any range has no leaseholder, or while any range's log is ahead of its clock. Other replicas lead meanwhile, if they can.
- So does a node on a copy, even with `--trust-disk`. If every node is on a copy, and a range is gone for good, a backup must be restored.
- A node that was rolled back may wait for a roll call at each of its next 32 starts, since a peer that shares no range with it keeps the mark that shows the rollback.
- Once the directory has been revived, a node with a new id waits for a roll call too.
- Reports, their responses and the store's record each have more fields.

The ceiling was not timed alone on real processes, but [the benchmarks](../earlier-benchmarks.md#what-the-fixes-of-bugs-cost) have what all the fixes cost together.

## Tried and failed

Proposing the ceiling as a read arrives saves that first read a round trip. But a deposed leader then appends an entry for every
range that it is asked about. A ceiling that is renewed in every range, read or not, would keep idle ranges busy.

A roll call after *every* restart was built, and taken out again. After a blackout, one range with no majority then stopped the writes of all the others:
`a_range_takes_writes_after_a_blackout_though_another_has_no_majority` failed. And one commit from a fast clock kept every node that had restarted from writing, until that time had come.
That trades a tie after three rare faults for an outage after two common ones.

**Timestamps that name their range,** in the 10 bits that name a node now, were built in the simulator. Blocks were left out, since a tenure stamps above its range's log. With bits of their own for the two ranges, the
expected failure passed. So did its neighbours, but for the one that watches a block being synced. With two ranges given the same bits, as any 1,024 ranges would force, the tie was back, and four
neighbours tied too, two of them after a plain restart. So a real fix needs the directory to hand the bits out and take them back after merges, a new field in each range's state, and a refusal to split
beyond 1,023 ranges, which is 512 GiB at the default size. That trades a tie after three rare faults for a cluster that cannot grow, so it was taken out again.

**A mixture** was built in the simulator: 1,023 ranges can have timestamps of their own, and the rest use their node's. It narrows the bug, but does not close it, and it was not kept.

- A timestamp's suffix had 11 bits, of which one said whether it names a node or a range. Range ids could not serve as suffixes, since they begin at the time in microseconds.
- So a range's state held an interval of suffixes. The first data range had all, a split passed on half, and a merge took them back. A revived range gave its own up, since it may have forgotten a split.
- A staging record logged its timestamp, as an intent does, so that the next tenure stamped above it. Blocks and roll calls stayed, for the ranges with no suffix.

The expected failure then passed. So did 1,500 plain seeds and 1,000 with `--stores`. Of the simulator's other tests, the one that watches a block being synced needed a range with no suffix. And `a_chain`
took 50.1 ms against its limit of 50, which looks like chance: one of eight world seeds failed so without the mixture too. It was not run on real processes.

But halving reaches 1,023 ranges only if the splits are even. When accounts were split off in ascending order, the tenth new range had no suffix, nor had any after it. With ten such splits first, the expected failure
tied as before. A revived range is in the same position. To have the directory hand suffixes out would mend the first of these, up to 1,023 ranges. That was not built: a directory that has gone back
could hand one out twice, and two ranges with one suffix tie on honest clocks.

The cost is a new format for disks, which no running cluster could be upgraded to but by a backup and a restore. An older node cannot run beside it either, since every other one of its timestamps
looks like a range's. And one source can give out 488,000 timestamps a second, not 976,000.
Other fixes have since needed new formats anyway. The mixture was not tested together with those.

With `--trust-disk`, a new store used to give up on the roll call after 5 s, and go by its own replicas. That was a guess, and
`a_trusted_copy_that_starts_cut_off_repeats_no_timestamp` showed it wrong.

One high-water mark for each node was not built. One timestamp from a fast clock would keep its node from stamping in any range, through every restart, until that time had come.

## Attempts to break it

- **A hole, now closed.** Every clock stepped back, so a leader asked for less than its lease already had. Its voters restarted and caught up, and took
  the ceiling of that moment as the bound on what they had forgotten. The leader then served a read on the old lease, and died. Its successor
  stamped a transfer below that read. Now a heartbeat carries the furthest lease end that was asked for, when that is beyond the present one, and a
  restarted voter's bound covers it. `nothing_is_stamped_below_a_read_on_a_lease_that_its_voters_have_forgotten` failed without that.
- A replica that is cut off still answers past and stale reads up to its last write or its ceiling
  (`a_replica_that_is_cut_off_answers_reads_up_to_its_last_write` and its neighbour). Only an idle range's later moments are lost.
- `leases_are_still_renewed_after_every_clock_has_stepped_back` was run at 100 offsets, a millisecond apart. At three, clocks were outvoted and quarantined,
  as they should be if the step falls between a heartbeat and its responses. The range served again within 2.75 s, and the history was right.
  The fault was the test's, which now steps the clocks halfway between two heartbeats, and passes at all 100.
- **The blocks brought a new tie, now closed.** The directory's own timestamps named its leaseholder, as that node's other timestamps do. On one real node with an honest
  clock, 238 of 1,600 openings had the timestamp of a `lease` request in the action log. The directory's timestamps now name node 0, which no node is.
  `the_directory_and_the_other_ranges_never_stamp_alike` failed without that.
- In the simulator one range lost its majority. Another range still took writes with a newcomer as its leaseholder, and after an emptied node was the only one left with its newest entry.
  With *every* voter restarted under `--restored`, it took none until the first range was back. That is the cost above.
- A node that had restarted 20 times on a clock an hour fast took writes again on the true time. A lone node's first write after a restart was not delayed, though its syncs had taken 0.9 s.
- **Two more holes, now closed.** A volume that had caught up after a rollback ignored a peer's proof of it, and went on with its old blocks:
  `a_node_that_is_shown_its_rollback_late_repeats_no_timestamp`. And a directory that had gone back took a node that it had forgotten for a new one, which has no timestamps to avoid:
  `only_a_directory_that_never_went_back_knows_that_a_node_is_new`.
- With no limit on the wait, real clusters of one and five nodes were twice moved to copies of every disk, and started with `--trust-disk`. Each took writes within five seconds.
- **A hole in the first of those, now closed.** The node answered the peer that showed its rollback before its log had recorded that. The peer then replaced its proof with the node's
  new mark, and after a power cut nothing showed the rollback. Now such a peer's frames are dropped until the record is synced:
  `a_node_that_loses_power_as_it_is_shown_its_rollback_repeats_no_timestamp`.
  In 60 more runs the node lost power three times, 3 ms to 1.1 s apart, with syncs of 1 to 300 ms, and with links that were relayed, one-way or lossy. No timestamp was repeated.
- No roll call was found that waits for a write. In 400 simulated runs, a cluster twice lost power amid transfers, splits, merges and moves, and started on trusted copies. Each took writes again.
  So did a real, secure cluster: on five copies, and then on three with the other two nodes decommissioned.
- In 100 simulated runs with crashes, emptied disks and declared restores, no node took itself for rolled back.

The attempts to break lanes are in [timestamp-lanes.md](../timestamp-lanes.md#attempts-to-break-it).
