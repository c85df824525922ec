# A review of the tests that were replaced with the new recovery

**Decision.** A test may be replaced only by one as strict, or go with a promise that is openly withdrawn. Someone who did not write the change checks which.

**Status.** A review by a language model, which wrote none of those changes. It read the diff from 1053b3a0 to d335f202, and compared the lists of Rust test functions at both ends.
Verdicts come from reading, except under [what was run](#what-was-run).

## What replaced what

| Before | After | Verdict |
|---|---|---|
| The simulator's invariants, with exceptions for branches and two directories | No such exceptions. Lanes and closed timestamps are checked too. Leases are not compared while a range is shut, nor an outdated replica's entries | Stricter wherever a client is served |
| A nemesis that rolls back one disk unnoticed | Any minority, with or without a reboot, and two replaced machines | Stricter. No disk is lost before a cluster has first served |
| Both history checkers, by payer | By every debited account | Stricter. A conflict may now be with another payer's transfer, as the product's rule is |
| Expected failures of bugs 8, 27, 129, 130, 139, 157, 191 and 194 | The same faults, passing | As strict, or stricter |
| Tests that four of five serve after a loss of power | Each twice: killed, they serve; cut, they wait for a fifth | The promise is withdrawn for reboots |
| `survivors.rs`, `torn.rs`, `strays.rs`, and the black-box *survivors* scenarios | The same faults through `recover` | As strict. Tests of branches, of the roll call before a revival and of moving files went with those mechanisms |
| Tests of a lone founder that has grown | A cluster of one never grows | Withdrawn with that feature |
| Promotions and stuck locks on ranges of one voter | Three voters, with the same limits | As strict |
| 91 old seeds, and three that were tests by themselves | 94 other seeds, and two scenarios | As strict. The old ones pass too |
| Tests of formats 6 to 8 | None | Gone with the code |

## What was weaker, and has been tightened

- **Five tests that did not change.** Those that use `assert_waits_for_node_3` cut all power and bring four nodes back. Now any four wait, so they passed whether or not the two bad disks were found out.
  They must now also refuse beside an empty fifth. The lesson is that a stronger rule can empty a test without touching it, so a diff alone is not enough.
- The namesake's disk had never run, and the invariants were off. It has served for many terms again, and they are on. They forget the logs twice, only around its start, since it replays its own entries under the same ids.
- Bug 17's test did not show that the old cell had gone on. It does now.
- Two races had no successor: an empty node that hears only a rehearsal's disk, and survivors that hold a range between two tenures. Each has a scenario.
- `one_more_voter_never_spoils_a_quorum` set up meetings that no longer affected its four cases. It now tries every set of five votes.
- `block_across_recovery.py` took any error. It now wants the one that a gateway gives when the new cluster refuses it. `ports/backup/gaps.rs` has a block that is told of a changed history.
- A second recovery from newer disks no longer checked that the first cluster's files stay.
- The simulator's recorder took `history_changed` for a refusal like any other. It now fails the run.
- None of the 16 usual seeds in `recoveries.rs` ended torn. A sweep now goes on until one has ended whole, one open and one torn. A list of seeds would have gone stale with the next change.
- Two tests of a backup's name used empty backups, so "nothing was restored" showed nothing. Each now also renames a backup that has money in it, and restores that in the end.

## What is still weaker

| Test | How |
|---|---|
| Bugs 1 and 17 | "The old founder leads nothing" and "no two leases overlap" are not asserted: with their old files, old disks are the old cluster. The black-box *lone-founder* and *lost-disks-return* check that they answer no request that names the new history |
| Bugs 1, 7, 17 and 144 in the simulator | The world itself drops frames between two names. So the refusal of a stranger is tested only by `peer/tests.rs`, `lab/recover.rs` and the black-box suite |
| `a_disk_from_a_real_recovery_stops_the_volumes_from_before_it` | Withdrawn. If every volume and file goes back to before a recovery, a later disk does not stop them. That is a majority rolled back |
| `a_leader_from_a_copy_replaces_no_real_voter`, `a_merge_in_a_copy_overwrites_no_real_replica` | Withdrawn likewise: four voters are on a copy that has the real name. The sweep of leftovers does not replace them, since its rehearsal always has a name of its own |
| `a_doubted_voter_is_blank_beside_any_that_it_has_not_met` | It covers only rebooted voters now. One with a boot token needs no meeting |
| The sweeps in `recoveries.rs` | No usual seed ends with no replica, and the sweep takes the plan's word for the cut. `torn.rs` and `survivors.rs` cover both by script |
| The model of disks | It has no snapshots, and no flaw for meetings. Two losses of three voters are checked for two terms, and for three only with `--ignored` |
| The black-box check of a page's limit | After a recovery, any page may run on for 1 ms, and not only one that ends in the gap |
| The upgrade test's case `rolling` | It is not among the usual cases, since no two releases can run side by side yet |

No test was found that asserts nothing.

## What was run

- With `Bug::OldDiskVotes` planted, both tests of bug 8 and the test of bug 27 fail as they used to. So they still stage their faults.
- With meetings switched off, two tests in `put_back.rs` fail.
- The 94 old seeds pass. Of `RECOVERIES=0..64`, 22 end whole, 38 open and 4 torn, and none is refused.
- The tightened scenarios pass on world seeds 0 to 16. No bug was planted against them.

## What was not read

- The models `disks.rs`, `lanes.rs` and `licence.rs`: only their tests.
- The bodies of the old `survivors/ancestry.rs` (22 of its 24 tests), `lone_founders.rs` (3), the tests of `version_vector.rs` (2) and those of formats 6 to 8: only their names.
- `crates/testing/lab`, `crates/testing/bench`, the black-box suite's `api/` (but for `wire.go`), `lab/lab.go`, `feed/check_test.go` and documents.
- Tests that replace nothing, such as most of `boots.rs`, `lanes.rs`, the fixtures and the upgrade test's other cases.
- Tests that did not change, apart from `identities.rs`. Others may have been emptied as the five above were, or because `kill` now leaves a boot token.
