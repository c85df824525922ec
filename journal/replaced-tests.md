# Reviews of the tests that were replaced

**Decision.** A test may be replaced only by one as strict, or go with a promise that is openly withdrawn. Someone who did not write the change checks which.

**Status.** A review by a language model, which wrote none of those changes. It read the diff from 1053b3a0 to d335f202, and compared the lists of Rust test functions at both ends.
Verdicts come from reading, except under [what was run](#what-was-run). That was for the new recovery. [A second review](#the-redesign-of-the-hot-path) and [a third](#cards-names-the-pushed-feed-and-backups-by-nodes) are at the end.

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

## The redesign of the hot path

A language model that wrote none of the product's changes read the changed lines of tests from f52805e6 to 60496bfc, and compared the lists of Rust test functions at both ends. Twelve names went.
No fixture or specimen of format 9 changed. The verdicts come from reading.

| Before | After | Verdict |
|---|---|---|
| `repeated_orders.py revoke` | The token is made anew under an id | As strict. Without the id, its requests were the very ones that the case `create` wants refused |
| Three races over the table of tokens | The same races, over a transaction | As strict. One now wants the known outcome where it wanted a doubt |
| A torn tail of the log, made by cutting or zeroing it | The same under a closed marker, and tears that leave the old sectors under an open one | As strict. Under an open marker zeros are damage, and `torn_sectors.rs` wants them noticed |
| Tests that took a log's length, or its last byte that is not zero, for its end | They walk the batches | As strict |
| The limit of 1,024 holds, in the simulator and in *interface* | The simulator lowers the limit to 1,024. *interface* wants the next hold placed | Weaker from outside: only a unit test reaches 250,000 |
| Bounds on an entry of a row with many holds, and on a standing queue | A sixteenth and a half of those | Stricter |
| Five tests of batching's modes | Tests of the one rule | Four went with their modes. None was about safety |
| Expected failures of bugs 185 and 186 | Passing tests | Stricter. The mock of 186 now says "busy" itself, so that test does not cover the node's choice between busy and unreachable |
| A feed whose every tenth scan is overloaded had to fail some polls | It must only be exact. Fifty refusals in a row must fail some | As strict. The number was chosen after a harsher pattern had passed the test's cap on failed polls |
| The sum of a small node's budgets, and bug 54's expected failure | Every budget is filled, from 128 MiB up. The expected failure is `sustained_reads.py 128` | Stricter, but `make test` does not run that case |
| The simulator's executor, which joined each turn | Batches may come back turns later | Stricter |
| Every seed had the real limits | Half list one hold in a row, and revoke votes within a cell | They take the new paths, so a sweep has half as many seeds on the old ones |
| A lab's delay between zones, which could be twice what was set | What is set | Milder for every lab, and right. No failure prompted it |

### Tests that were emptied without being touched

- **Seven cases about memory** in `tests/faults` named message format 10 in their routing sessions. Nodes of format 11 refused those, and the cases passed: one printed "0 MiB were read".
  They now take the format from the binary, and cannot tell unless a session answers. On c3dd6f2b all seven then held, and that one read 8,333 MiB.
- **`seeds_down.py`** grew a cluster of one, which is refused, so it could never tell. It grows one of three, and leaves only one seed in the files.
- **The black-box suite's damage** fell on any byte of a log up to the last that is not zero. Since [one round of syncs](one-round-of-syncs.md), filler follows the batches. It now falls on a batch.

The reviewer wrote those three changes, so someone else read them. The first two are stricter. The third leaves other ranges where they are after its first round, and still stages its fault.

### New tests that were changed after they had failed

- *stranded-credits* first asked a frozen node for a range, and could kill a node twice. Later it moved every range back before each fault, and the moves outlasted its wait, though each succeeded.
  Neither run had a wrong answer. It now moves all ranges once, and then only the two that its fault is about. The reviewer wrote this too.
- The simulator's test that calm traffic moves no lease counted the moves that balanced its own set-up. It now lets those end first, and still wants none.

`abandoned_polls.py`, the expected failure of bug 71, held on c3dd6f2b on a busy machine. It rests on the machine's speed, and was left as it is.

## Cards, names, the pushed feed and backups by nodes

Another language model read the changes from 124bf988 to 919015d7, with their authors' notes. A script picked out each hunk of a test, the simulator or the history checker that removed or altered something.
Verdicts come from reading. Long hunks of the checker and of the libraries' drivers were read only in part. Most hunks only followed a new field or signature.

| Before | After | Verdict |
|---|---|---|
| A leg of zero, an account in two legs and a hold with `reverses` were `invalid` | Cases that are still invalid; and `exceeds_original` for the hold | Those three became valid on purpose. Models judge them now |
| `a_restart_before_it_is_ready_does_not_raise_the_old_directory` caught a node between two states | It empties the node up to ten times, until it has | As strict. It failed in its staging once moves were faster, and still asserts that it was staged. The node may now have forgotten more often |
| `lose_a_node_and_then_a_zone` | It first waits for `zone_repair_after` | The same assertions. The longer wait is the new behaviour, and another test has both its sides |
| `refused_calls.py` starved the threads for calls | It starves those for sessions, and gives the node 24 cores so that there are four | As strict. Unchanged, it would have starved idle threads |
| `abandoned_polls.py`, expected to fail | It must pass, with polls of 60 ms too | Stricter, except that one poll that succeeds at once no longer leaves it undecided |
| The feed's mock of a busy archive | It also turns each push into spans to scan | As strict. Unchanged, no scan would have met the mock |
| `feed_that_is_behind` | Waits 200 ms before its first page | Staging only |
| A restore was stopped within its second layer | Between its two layers | Slightly weaker: each layer has one part now, so none is left half loaded |
| A backup had six files to spoil | Four | As strict. Every file is still spoiled |
| A heavy load's batch was sent after 500 µs | Half the load, after 1 ms; and a floor of 750 µs | The floor is the new behaviour. Both assertions are exact |
| The memory store wanted a table's blocks in order | Only that none is written twice | Weaker by what snapshots in parts need |
| The checker's room for reversals, for each account | For each account and direction, less disputes | As strict. Its forged histories are unchanged |
| The simulator's server admitted what a client sent | Or that, without tenants' namespaces | As strict, since a gateway adds those after the check |
| A simulated tenant retried for ever | Until the traffic ends, and then at the healed cluster, which must answer | Stricter. It was changed after a seed ran out of memory, while every node was paused for hours |
| Simulated ordered batches went one by one | As sequences, unless they have a reversal | The old path, which short batches still take, gets fewer seeds. The black-box suite sends both |
| A new scenario of a suspended leader and lists of reads | Deleted | It passed with its bug planted. Its author found that three older ones fail |

**Emptied without being touched.** A whole zone is now waited for. So no black-box scenario has a zone's replicas rebuilt in other zones, which *lost-zone* could on a slow machine. The simulator draws short waits too.

**The reviewer's own changes,** which another model read. The black-box suite's ways of calling moved to a shared file. *interface* refuses a leg with no amount in place of one of zero.
[Two new scenarios were changed after they had failed](checking-an-issuer.md). The changes to *zone-away* had no second reader.
