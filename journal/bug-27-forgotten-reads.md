# Bug 27: a restart on a wrong clock forgot a read

## How it showed

Nodes restarted on clocks that were behind the ones that they had served on. A later transfer was stamped below a balance
that had been read, so the balance at that timestamp changed. And strong reads of funded accounts said "no such account".

## Cause

Reads were protected only by the voters' promises of a lease, which a restarted voter assumes from its clock. And a strong
read took its timestamp from the clock, even when the range's own log was far ahead of that.

## Fix

No row is read above the range's logged *ceiling* (`range/src/leader/ceiling.rs`), by the leaseholder or by a follower. The
leaseholder logs it 1.2 s ahead, and only while the range is being read. Each voter tells a new leader whether it may have
forgotten promises, and the ceiling stands in for those alone. So an ordinary failover does not wait for it. A blackout does not
either, since a restarted voter assumes at least 1.2 s anyway.

A strong read waits for the clock to reach the floor that the tenure inherited. It is refused as `clock_uncertain` while the
log is further ahead than honest clocks allow.

## Still open

Two commits can still share a timestamp. A node that restarts on a slow clock can give a timestamp out twice, in any two ranges, and a ceiling
belongs to one range. A fix needs a durable high-water mark for each node, which must also outlive the node's disk. None has been tried.
`known_issue_27_no_two_commits_share_a_timestamp_after_a_restart_on_a_slow_clock` shows it.

## Test

`nothing_is_ever_stamped_below_a_strong_read`, `nothing_is_ever_stamped_below_a_follower_read`,
`a_leaseholder_whose_clock_is_behind_its_own_log_does_not_deny_an_account` and their neighbours in
`crates/testing/sim/tests/reads_and_clocks.rs`. The simulator's seeds no longer drop reads from the history after such a restart.

## Cost

- A range that is being read logs an entry every 0.6 s. The first read after 1.2 s without one waits for that entry to commit:
  7.1 ms in place of 4.3 ms in the simulator, with 1 ms between machines.
- A follower read above a range's last write and its ceiling goes to the leaseholder, and is refused if the range has no majority.
- A failover that needs a voter which has only just caught up, or one with `--trust-disk`, can take up to 1.2 s.
- After a fast clock has stamped something far ahead, the range refuses strong reads until that time is near.
- The range's state and the heartbeats' responses each have one more field, and the log has one more command.

The ceiling was not timed alone on real processes, but [the benchmarks](../docs/measurements/benchmarks.md#what-the-fixes-of-bugs-cost) have what all the fixes cost together.

## Tried and failed

Proposing the ceiling as a read arrives saves that first read a round trip. But a deposed leader then appends an entry for every
range that it is asked about. A ceiling that is renewed in every range, read or not, would keep idle ranges busy.

## Attempts to break it

- **A hole, now closed.** Every clock stepped back, so a leader asked for less than its lease already had. Its voters restarted and caught up, and took
  the ceiling of that moment as the bound on what they had forgotten. The leader then served a read on the old lease, and died. Its successor
  stamped a transfer below that read. Now a heartbeat carries the furthest lease end that was asked for, when that is beyond the present one, and a
  restarted voter's bound covers it. `nothing_is_stamped_below_a_read_on_a_lease_that_its_voters_have_forgotten` failed without that.
- A replica that is cut off still answers past and stale reads up to its last write or its ceiling
  (`a_replica_that_is_cut_off_answers_reads_up_to_its_last_write` and its neighbour). Only an idle range's later moments are lost.
- `leases_are_still_renewed_after_every_clock_has_stepped_back` was run at 100 offsets, a millisecond apart. At three, clocks were outvoted and quarantined,
  as they should be if the step falls between a heartbeat and its responses. The range served again within 2.75 s, and the history was right.
