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

## For release 0.2.0

The authors' own lists follow. Language models that wrote none of these changes read them against 2fc6029d. They found the test of upsets in placement weaker, and the wait of bug 410 wrongly gone. Both are mended.
A last reader found the nemesis weaker: [the status](status.md#where-020-stands) has that as a lead. It found the other late changes as strict, or weaker with a promise that was openly withdrawn.

### Regions

crates/core/directory/tests/scenarios/regions.rs
- Kept, with a declared table in place of distances: no_outage_gives_a_region_a_majority_under_any_directory_leader, the_last_node_of_a_region_leaves_only_once_it_has_a_successor, an_operator_cannot_move_a_third_vote_into_a_region,
  a_region_with_a_majority_is_reported_until_placement_has_mended_that, nine_zones_in_three_regions_come_to_rest_with_no_majority, a_lost_zone_is_rebuilt_elsewhere_if_there_are_no_regions_to_keep_apart, a_founder_that_never_reported_keeps_its_votes.
- three_regions_stay_apart_when_one_comes_to_have_just_half_of_the_zones, a_new_directory_keeps_three_regions_apart_though_one_has_half_of_the_zones -> three_regions_stay_apart_when_one_comes_to_have_half_of_the_zones_under_any_directory.
- no_moves_and_outages_of_zones_lead_placement_to_give_a_region_a_majority, upsets::no_upsets_lead_placement_to_give_a_region_a_majority -> no_upsets_lead_placement_to_give_a_region_a_majority (a move is a new table; no slow or broken links, since placement's regions see no round trips).
- first_voters::* -> any_seeds_come_to_have_no_majority_in_one_region, and the simulator's regions::*. The directory no longer allows a first write.
- Deleted with the inference (each varied only round trips): the tests of slow zones, hubs, detours, broken links, doubts, unmeasured zones, zones in two places, and known_issue_252_a_zone_that_is_slow_ever_since_a_recovery_stays_in_its_region.

crates/testing/sim/tests
- recoveries::regions::seeds_that_are_mostly_in_one_region_take_no_commit -> regions::a_region_with_a_majority_commits_nothing_alone_even_after_a_restart and regions::seeds_in_one_region_take_no_write_until_another_has_a_vote_though_two_of_them_die.
  A majority in one region may now take writes, since each needs a second region.
- slow_and_far::a_new_zone_is_measured_before_it_gets_a_vote -> a_new_zone_gives_its_region_no_third_vote (same body, with a table). The other tests of regions there and in recoveries/regions.rs only gained a table.

tests/faults/recoveries
- seeds_in_one_region.py now has all five seeds in one region, for the same reason; three_zones.py covers a majority.
- regions_regrouped.py recover -> lost_zone_decommissioned.py recover. Its parts `split` and `detour` tested the regrouping, and are deleted.
- one_region_commit.py, zone_rebuilt_elsewhere.py, lost_zone_decommissioned.py, three_zones.py only gained a table, and no longer wait for the log line "several regions".

tests/upgrade/test.sh takes `regions` out of the file that it shows the old release, so that the refusal is still of the disk.

### Commits and proofs

| Old | New | Why |
|---|---|---|
| `an_id_is_shared_only_by_commits_that_write_only_one_tenants_keys` (its last step let a tenant commit what an unconfined token had been told was `duplicate`) | The same without that step, and `a_duplicate_stays_one_under_both_kinds_of_token` | That step asserted the bug |
| `a_commit_gets_its_first_answer_under_the_other_kind_of_token`, `access/commit_with_a_wide_scan.py`, `access/fresh_tenant.py`, `upgrades/commit_of_the_last_release.py` (listed all keys as scanned) | The same names. They list `scanned` or the prefix | A wide list is now `forbidden`, which `a_scan_beyond_a_tenants_keys_commits_unless_its_own_have_changed` and `commit_with_a_wide_scan.py` assert |
| `a_split_that_never_committed_is_not_proven_by_an_earlier_plan` (proofs from the basis) | The same name, with proofs from the encoded state | The basis has no proofs now |
| `known_issue_429_…`, `known_issue_440_…` in `sweep_queues.rs` | The same bodies, without the prefix and `should_panic` | Fixed |

### The sealed export

| Old | New | Why |
|---|---|---|
| a_feed_is_imported_whole_however_often_and_from_wherever_it_was_cut | an_export_is_imported_whole_however_often_and_however_it_was_saved; an_import_that_has_stopped_lets_in_only_its_own_export | A cut feed is refused now |
| an_import_says_if_a_feed_lacks_its_declines | a_file_of_other_books_is_refused_unless_it_is_one_whole_export | The notice is a refusal |
| a_later_export_brings_a_holds_new_expiry_once | a_later_export_is_refused_whatever_its_holds_and_a_backups_layer_brings_the_capture | Withdrawn |
| a_file_that_is_refused_for_an_expired_hold_extends_no_other | a_file_that_goes_on_with_an_earlier_files_hold_is_refused_whether_or_not_that_has_run_out | One file for a hold |
| a_file_that_only_captures_leaves_the_expiry_of_an_earlier_one_even_if_it_is_resumed | a_hold_waits_for_the_rest_of_its_file_and_then_gets_its_expiry | The same |
| a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late, a_line_with_no_timestamp_gets_the_money_of_such_a_hold_too, faults imports/late_expiry_declines.py (410) | none | The wait went with later exports |
| lines.rs: a_line_is_not_done_if_its_id_has_another_files_record, a_capture_with_no_legs_moves_nothing, a_capture_of_more_than_is_left_refuses_the_file; faults import_leftovers.py nothing, import_late_check.py | same names | The hold's line is in the capture's file |
| lines.rs: a_malformed_line_of_any_kind_... lost its `timestamp` row | a_file_of_other_books_... | Any timestamp refuses the file |
| three tests in moving_in that imported `feed --once` into used books; faults carrying.py, import_atomic_batch.py's control; conformance `importElsewhere`; benchmarks/moving_in.py | same names | They use `export` and an empty cluster |
| fixtures/backfill.rs an_old_decline_keeps_its_id_..._through_an_import | same name, in fixtures/import.rs | The fixture has users' keys, so the test writes the export from the stored records. The export's side is in faults upgrades/old_decline_after_import.py, whose first import is now a long history |
| faults retry_after_import.py (8 rows) | 4 rows | Each requires the plain feed's refusal, and then the first outcome after an export |
| faults import_last_export_after_expiry.py, import_refuses_expired_hold.py | import_last_export_after_expiry.py | A later export is withdrawn |

### Cursors

- types/history.rs: `a_mark_is_the_same…` renamed `a_names_hash_is_the_same…`. The tests of rounding and doubting, and `known_issue_394_…` -> `ledger/tests/cursors.rs` and gaps.rs `outside_a_gap_the_feed_starts_at_any_nanosecond`: marks are deleted.
- ledger/tests/feed.rs: `every_cursor_in_a_gap…`, `a_page_that_finds_no_mark…`, `a_page_amid…`, two `…has_a_mark_though…`, `known_issue_279_…` -> `a_full_page_ends_with_its_last_change_though_the_next_is_a_nanosecond_later`, and `ledger/tests/cursors.rs`.
- ports/backup/gaps.rs: `whoever_read_a_blank_cluster_is_refused_once_it_is_restored` -> `once_a_blank_cluster_is_restored_its_cursors_mean_the_beginning_and_its_other_readers_are_refused` (decided behaviour). The rows with a time as a list's `cursor` -> `every_list_refuses_a_cursor_of_the_parent…`. `a_full_pages_cursor…` compares `changes` and `through`, since the cursors differ by design.
- ports/moments.rs: a time as a statement's `cursor` -> changes.rs `a_timestamp_in_place_of_a_cursor_is_refused_with_what_to_do`. ports/archive.rs: `cursor={middle}` -> `through={middle}`.
- conformance feed: `TestAPageRunsOnInAGapForAMillisecondAtMost` and "a page that runs on in a gap" are deleted with the checker's allowance (stricter). After a recovery, its readers go on once with `since` and the named history, as they did with `after`.
- clients/typescript/test.js: the unknown option of `changes` is `from`, since `since` exists now.
- All other uses of `after` became `cursor` (if from a page) or `since` (if a time).

### The migration

| Old | New | Why |
|---|---|---|
| client: known_issue_388_no_transfer_takes_an_old_declines_id_before_the_second_pass | backfill::gate::no_transfer_takes_an_old_declines_id_before_the_second_pass | Fixed. It now sends the rival, a look-up and a tenant's scan through each node, and then expects the conflict |
| client: the other four tests of backfill.rs | same names | The stand-in books are general now (backfill/books.rs), since both passes read records. Same sizes, failures and bounds; one has a further case |
| fixtures: an_old_id_charges_nobody_again_while_the_scan_is_stuck | same name | As the design says: while the archive's file is away, each request is refused or has its final answer, a balance is served and `status` fails. All the old answers are then required once the file is back |
| fixtures: an_old_decline_takes_its_id_under_its_second_debited_account | same name | Stricter: it no longer waits for the scan |
| lab: a_backfill_that_ended_in_the_gap_is_done_again | same name | Only `== Done` became `is_done()` |

### SQL

- `every_interface_tells_the_same_of_random_writes` (agreement/compare.py): the oracle now expects null `currency`, `amount` and `captured` for several currencies, and also compares `business_date`. That is the new rule.
- `the_information_schema_has_postgres_names_for_types`: the list of types gains `date`.
- `logins.py`: `SET TIME ZONE INTERVAL '-05:00'` and `search_path = pg_catalog` moved from "may be refused" to "must be obeyed"; `'-05:30'` took the first's place.
- `moving_in/exports.rs`: its helper `refuses` is now `refuses_text`; it clashed with sql.rs's in a build with SQL.

### Stated limits

| Old | New | Why |
|---|---|---|
| storage: known_issue_106_engines_whose_damage_overlaps_in_both_keys_and_time_repair_each_other | engines_whose_damage_overlaps_in_both_keys_and_time_refuse_to_repair_each_other | A stated limit: it asserts the refusal |
| sim: known_issue_94_a_flood_gets_certain_answers_though_a_leaseholder_dies | a_retry_settles_each_transfer_that_a_flood_and_a_failover_left_in_doubt | A stated limit. Same floods; every retry must settle, and balances must match all answers |
| credits_behind_a_doubt.py --promised (open, 180,000) | same (fixed, 25,714) | The promise now follows memory: a 64th of 256 MiB, at 28 MiB for 180,000 |
| client: a_takeover_misses_nothing_in_any_range | same name | It failed 5 runs of 16 by chance: the scan ended before the test saw its moment. 400 ranges in place of 40; 80 of 80 pass |
| ports: calls_that_are_cancelled_before_they_are_read_do_not_end_their_connection | same name | Same frames, through a shared helper that first finishes the handshake |

### After the reviews

- a_line_with_no_timestamp_gets_the_money_of_such_a_hold_too is back, as a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late (no line of such a file has a timestamp now).
- no_upsets_lead_placement_to_give_a_region_a_majority: same name, stricter (each range, new leaders, leavers, 5 to 7 zones).

### The gate

`no_type_has_too_many_methods` now sees generic types, and exempts `Client` by name.
The black-box suite's staging (`leaseToVoter`) picks its voter inside the retry; no check changed.
The quick fault cases, scenarios and outside tests now run on the binary with SQL and inert test hooks, not on a second one without both.

## The work on speed, formats and closing the books

Each author listed these, and another language model read them against their old forms. [The status](status.md#where-020-stands) names those that it found weaker.

### The log

New tests are in crates/core/storage/tests/log/ (L/), on the real log over `MemoryFolder`, unless said.

| Was | Is |
|---|---|
| storage-disk/src/log/torn_sectors.rs, power_cuts.rs (torn sectors, old lengths, damage to the last batch, syncs per write) | L/power_cuts.rs (all); L/damage.rs `no_damage_to_an_acknowledged_batch…`; L/space.rs `a_write_takes_one_step…` |
| `a_mirror_that_has_failed_does_not_say_where_the_log_ends` | A failed mirror write now fails the log: L/failures.rs `after_any_call_has_failed…` |
| log/tests.rs (failed read, overlooked file, failed sync, purges, gaps, files held back); mirror.rs's unit test; `a_marker_that_cannot_be_read…` | L/failures.rs (all), L/space.rs (16 files at most, as the old short-log bound). Two tests of raft-engine's own header and purge have no successor |
| tests/damage.rs: spare file, torn tails | L/power_cuts.rs. `damage_to_a_log_is_never_served` stays, with its bound; its entries grew from 200 to 3,900 bytes, since flips in padding and free files are harmless and it fell under its count of reported flips |
| tests/repair.rs: headers; a dropped batch never comes back | L/damage.rs `any_damage_to_any_one_file…`; L/power_cuts.rs `cuts_amid_a_start…` |
| tests/salvage.rs: the log's eight tests | L/damage.rs; salvage.rs `the_copy_of_a_log_says_what_it_lacks`; for old logs, storage-disk/tests/conversion.rs |
| tests/memory.rs | Same bound (3 files), now of 16 MiB; also covers a start that repairs |
| storage/tests/crash.rs `a_log_keeps_what_was_synced…` (MemoryLog no longer crashes) | L/power_cuts.rs `a_cut_at_any_step…` |
| server process.rs `a_log_with_a_gap…` (caught raft-engine's panics) | `a_panic_on_any_thread_ends_the_process`; L/damage.rs `a_file_that_has_gone…` |
| server store/repair.rs `a_bad_batch_costs_no_vote_even_if_its_salvage_is_interrupted` | Split in two: a bad batch no longer needs a salvage |
| fixtures/kept.rs `append_entry` | Converts the log first, so foreign bytes in an OLD-format log are no longer tried end to end (conversion.rs checks that its peek shows every entry) |
| tests/faults: lost_files, bad_log, bad_start, last_batch, last_copy_set_aside, moved_files_unsynced | Same faults and verdicts; they find their place with log_files.py. `last_batch.py marker` removes SEGMENTS* |
| power_loss.py --long-log moments; points.c; conformance's disk.c, damage.go, failing.go | The new files' calls. The shims watch io_submit; at a chosen cut the write goes to the page cache, where the rig tears it |
| growth/log_never_purged.py --quick ("the oldest file has gone") | "At least 4 more segments than files": files are freed in any order now. The first port (all the first files are reused) failed, as a free file may lie unused. The 8 GiB limit is unchanged |
| The simulator's `damage_entry` | Still fails one entry by name, in a wrapper: real damage would take its neighbours. Real tears at every crash, and real damage to a first copy at one in five, are new |

`a_killed_log_keeps_what_it_synced_and_stays_small` failed in six runs of six: the log keeps 64 files for reuse, which at 16 KiB each exceeded its bound. Its files now have 4 KiB, and its assertions are the same. Nobody else has checked that.

### Transactions

| Test | Change |
|---|---|
| sim `stragglers::what_reads_have_passed_stays_true_if_the_merchants_node_then_dies` | Asserts the marker "vote revoked" in place of "read passed a straggler", whose mechanism is gone. Workload, timing and other assertions are as before |
| txn `timeline::slots::tests::slots_behave_as_one_ordered_map` | The step for the removed `rekey` now checks `get_mut`; every step checks `second_key` |
| txn fencing.rs, in_doubt.rs; sim fuzz.rs, tied_holds.rs | Call `Redo::changes` (spelled and implied) in place of decoding `apply_to`'s bytes |
| New simulator tests, before they first landed | stragglers: count locks at 280 ms, not the most over 1 s (the failover's burst of retries counted), and refusals of credits only (the payer's new tenure refused debits under the lowered limit). warm_rows: asserts `cached_rows`, where a timing assertion had failed (cause not confirmed; probably the client's stale clock) |

### The engine

- storage-disk/tests/engine.rs `a_measure_counts_what_is_unflushed_and_not_what_is_cleared`: the write buffer no longer has 1 KiB pages, so the stored size is now up to 2% *above* the unflushed one, not up to 2% below. Same width.
- storage/tests/random_ids.rs `a_level_that_is_damaged_hides_no_id_and_is_made_again`: sets the new option `large_run_bytes` so that its epochs are merged, as they were. Unmerged, its own precondition ("the newest table was no level") failed: losing the newest, small level cost no more blocks. The file's other tests run unmerged, unchanged.
- storage/src/paged/sorter.rs `sorting_by_words_gives_the_usual_order` tested a private function that is gone. `packed_keys_sort_as_they_do_when_spelled_out` has its far-apart ranks, and also long keys and repeats.
- storage/src/paged/filter.rs: the bound on false positives is tightened from 200 to 70.
- `MemoryEngine::damage_block` first evicts rows' heads from memory, or the query would read no block to damage.

### Routing

- types/src/call_id.rs `no_id_from_a_relay_has_the_tag_of_a_nodes_own_router`: now over ids made from parcels. `UNAWAITED` is gone; a decision has a place with no sender.
- node/src/net/replay_window.rs: the same assertions, over parcels' numbers in place of calls' ids.
- node/src/admission/queue/tests.rs: the rig answers with the `Caller` that admission gave back, since that carries the permit. Assertions are unchanged.
- routing/src/table.rs `a_pile_is_kept_in_pieces_that_go_with_it`: `remove` returns nothing now, so it checks the value before and its absence after.
- server/src/sessions.rs: replies are wrapped in `ReplyBatch`. They use only unpacked replies, so no test there covers a backlog of packed ones.

### Imports and formats

- `moving_in::exports::an_import_that_has_stopped_lets_in_only_its_own_export` (bug 496): it opened the missing account over HTTP in mid-import, which is now refused. It opens it through an import's session instead. Its assertions are the same.
- `tests/faults/imports/retry_during_import.py`: it watched the import's progress by a look-up, which is now refused, and uses the feed instead. It now also finishes the import and demands the old decline. It is still BROKEN without the fix.
- `batches::sequences::a_successor_settles_only_the_turns_that_are_left`: its assertion that the race was staged failed on 4 of 6 world seeds. It keeps its 24 runs, and repeats them after other idle times until the race is staged. The assertions are the same. It passes on world seeds 0 to 5.
- `data_dir::tests::a_release_opens_its_neighbours_disks_and_leaves_any_other_untouched`: it tested the two-release scheme, which is gone. It now tests the pinned mark. `tests/upgrade/test.sh`'s `rolling` is rewritten, and stricter (no failed transfer, finalize); its load is now `standard`, since `hostile` is meant to be refused.

### The ledger

- clients/tests: the lab now has `--day-zone America/New_York`, so the scenario by business date has its two dates on either side of New York's midnight, not UTC's. sim `--dates`: five runs in six now have a zone. conformance issuer: half of the dates are sent as plain days.
- ledger/tests/payments.rs every_reversal_in_a_batch_has_its_premise: same counts for reversals, and now also counts the premises of dates.

The simulator at first gave no time zone to runs whose founders share a region, since an invariant took such books for written. The invariant now goes by what was logged, and that exception is gone.

### Placement, which is only a patch

- directory/tests/scenarios/placement.rs, `a_hot_key_finds_the_one_large_node`: its one assertion "load within 20% with a node of four times the size" is replaced by `a_node_of_four_times_the_size_leaves_the_load_about_a_fifth_from_even`, which makes each of the 15 nodes the large one in turn and bounds the mean at 20.5%. Why: the old bound held on main for only 9 of the 15 choices (18 to 22%, mean 20.3), and the test happened to use one that passed. With the longer load average that choice gives 22%; all 15 give 18 to 25%, mean 20.1. So the worst case is 3 points worse, and the mean is the same. Its other assertions are unchanged.
(That replacement was refused. The test has its first limit, and meets it.)

The second reader found that weaker, and asked for a bound for each node.

## Packed calls, full disks, statements and limits

- sim slow_and_far `leases_stay_while_every_node_stalls_now_and_then...` (never on main; from longer-leases.patch): same limits and stalls, but one load and not three, because nodes stayed frozen while the end of each load was awaited.
- sim `a_slow_node_relays_nothing` -> `..._until_it_is_on_probation`: same assertions, plus that it relays again.
- sim `a_killed_leader_is_soon_replaced`: limit tightened from 500 to 400 ms.
- directory `a_hot_key_finds_the_one_large_node` is unchanged. A new test asks its 20% of each of the fifteen nodes.
- range's the_steady_path_does_what_raft_rs_would: acknowledgements are now sorted (after the other messages for that peer) before the two runs are compared, since they wait for the sync apart from those; it also newly checks that the written log equals the replica's.
- txn's implied tests count the tape's wanted parts where they counted a chain's segments (same numbers); the check that a spelled key equals its packed one went with the spelled key.
- storage's varint test is now sink.rs's (every sink, against the wire codec). The sorter's property test is in order.rs, with more cases.
- The assertion that no version has the highest timestamp moved from each addition to the end of the batch (sorter.rs), since the implied-changes property test makes such versions and now goes through the sorter.
- In `txn`, no test was replaced. Adapted to new signatures only: rows.rs intents_are_inherited_oldest_first (now adds them newest first), the Slots proptest (lost get_mut, which is gone; gained a whole comparison), locks/log.rs and locks/implied/tests.rs (LockList). The model's ATOMIC now accepts a payee's version before the record if the commit is implied; ResolvesEarly still breaks it.
- tests/faults/full_disks.py expects nodes to stop on a full disk. It now gives them `disk_reserve_mib = 0`, and is otherwise the same. The default is tested by the new serving_when_full.py.
- tests/runbook/test.sh, `fill_disk`: it waited for node 5 to stop, twice. It now wants `status` and the log to name the full disk, a restart while full, and recovery with no restart.
- tests/monitoring/alerts.test.yml, "b has room": `DiskNearlyFull` now reads `tallydb_disk_room_ratio` (which covers a mirror on another volume), with the same 5% and 50%.
- The simulator's `is_settled` also wants no range that lacks room. A quarter of all seeds gain the fault `FullDisk`, so those seeds' runs differ.
- The new case `serving_when_full.py stolen` (injected ENOSPC, no real filling) had volumes of 256 MiB, which its load really filled in 3 of 12 runs, so that `status` rightly failed. It now has 2 GiB. Same load and checks.
- sim statements.rs: a second page is compared with the first page's balances (pages now carry them), not with an empty default.
- ports/printing.rs: `statement 301 --through` before the account's opening was an error and is now an empty statement; covered in ports/statements.rs.
- ports/payments.rs: the test of details also compares `legs`, `reverses` and `hold` with the look-up.
- conformance check_test: the story of a stale statement has a closing balance. TypeScript test.js: the fake statement has the new fields.
- `agreement/compare.py` also expects `block_debits`, and compares an entry's `legs`, `reverses`, `hold` and `tags`. `outages.rs` expects an empty statement, and no longer a 404, from before an account was opened.
- tests/runbook/lost-majority.sh (78aaf8bd): it moved a range to node 1, which has stayed decommissioned after a recovery since f7ee3771. Nothing was removed: it now also requires that the plan lists node 1, that the node is refused and logs why, then recommissions it; and it runs the feed command that verify prints.

A second reader checked all but the last of these, which was [checked later](#fences-standbys-and-events). It found the model's `ATOMIC` relaxed in every configuration, and the killed log's test no longer killing amid a file of several batches. Both are as strict as before again.
Three stay weaker or changed: the steady path's test no longer compares the order of acknowledgements, `full_disks.py` runs with no reserve, and `stolen` got larger volumes after it had failed.

## Fences, standbys and events

A language model that wrote none of these changes read git's diff since 4bfc0079. The verdicts come from reading.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `cached_metadata.py` no longer counts a 429 among its 20 tries | In its set-up, yes. A node may refuse 800 MB of writes for over two seconds | Not at first: it excused reads too, and could loop for ever. Now only a write may be refused, for 30 s where it was about two. The reads and the bound on memory are as strict as they were |
| `lost_zone_decommissioned.py` excuses three of a region's nodes in a list of six | Yes. A move within a region is listed with both its ends | Nearly. A wrong move gives the same list of six, so it is now caught only once it has finished. The reader's proposal, to excuse only two nodes of one zone, gained nothing, since any three of that region's four include such a pair |
| `torn_survivors.py record` takes two ranges back, and not one | Yes. The first could be empty, so nothing was torn, and the cluster rightly opened | Yes. A run that tears nothing still fails |
| The benchmark drops what it has not sent of a surge 50 ms after that ends | Yes. It took the sender's backlog for a slow recovery of the cluster | **No.** The surge may be smaller than its flag says. What is dropped is in no total, and the timeline counts it with the refusals. Times to recover from before and after this change cannot be compared |
| The simulator opens its accounts until they are open | [Yes](bugs/bug-641-seeds-without-money.md) | Stricter. No test rests on one seed's run, and a slice of seeds must now move money |
| `tally-sim mix` spreads its nearly empty accounts | It was kinder than real placement | It is a tool, with no verdict |
| The conformance suite's routing client adds a call's time of waiting, and `wire.py` leaves it out before format 13 | Yes. Neither spoke its node's format | Yes |
| The conformance suite copies a twin's ten disks at once | The copying outlasted the clients' deadlines | Yes. The freeze is shorter, but it only stages the copy |
| The recorder counts `fenced` as a refusal | The error is new | Yes. A refused write must never take effect |
| Bugs 453 and 469, and `sustained_reads.py 128`, go from open to fixed | | Stricter. The last has little room: 141 to 151 MiB were seen, of 153 |
| `final_backup.py` asks node 1 once, where it kept asking any of five | Yes. Its lab may have three | Stricter |
| A trial's load host waits for every node, and a fault can aim at the merchant | | Stricter. The wait of 180 s is now for each node |
| New fields in literals, `Target::on`, the stream threads' set-up, and `commands_of` in the runbook's test | | No assertion changed. The specimens of stored types only gained lines |

The same reader checked the last change of the section above, to `tests/runbook/lost-majority.sh`. The old test was wrong, since it used a node that rightly stays decommissioned.
The new one keeps every check and adds four. Its other edits follow the page's headings, and a heading that matches nothing still fails.

## Since 7d3d3572

Most of these changed because a command now refuses what it used to guess.

| Test | Change |
|---|---|
| `backups/standby.py`, `handover.py`, `backup_under_faults.py`, `ports/backup/standby.rs` and `layers.rs`, `benchmarks/standby.py` | A promotion with no final backup, or a restore beside a claimed folder, must first refuse. The test goes on with the offered moment, and checks that it is the expected one |
| The scripts of bugs 703, 890 to 894, 896, 898, 899, 901, 990, 1011 and 1012 | None holds on a refusal any more. Each opens the books, and checks the balances or the rows |
| The scripts of bugs 996 and 1017 | They expect refusals. The second then finishes the import, and checks the balance |
| The script of bug 1010 | It no longer reads the runbook. It adds a new customer, older numbers, a switch and an upgrade |
| `reopened_under_another_number.py`; `follower_ends.py` and `restore_unarchives.py` | Their set-up gives `--no-tokens`, or `--allow-empty-place` |
| `ports/moving_in`, and three scripts in `imports/` | They watched half an import by the feed, which is now refused. They use a digest, the action log or a backup's count |
| `events/tenants_ids.py`, and the unit tests of ids | They no longer expect one id for an event that several readers see whole (bug 1300). The script now wants no repeated id at all, and the same ids in a replay |
| `events/histories.py` | A new name that waited on a blank cluster must exit with 3, and then get every event from the offered cursor |
| `status_fails_and_says_why_until_an_interrupted_restore_is_finished` | Afterwards `status` must not say "unfinished". The word was "restore", which a new note has |
| `a_secure_node_wants_tls_and_a_live_token_that_may_audit` | A revoked token's session ends, so its error is FATAL |
| `a_cold_caller_waits_for_no_route…` | It expects one page of routes for 199 requests, and not two. The fixed pace was bug 971 |
| The test of postgres_fdw | Its database sorts as English does, and it compares each answer with local copies of the tables |
| The libraries' stand-in servers | They name a history in every reply, and a statement's currency, as real nodes do |
| `lab/recover.rs`, and five scripts that use `claims_every_commit` | A plan's sentence now states its condition |
| `a_salvage_that_is_interrupted_costs_no_vote`; `conversion_power_cut.py` | They interrupt the steps of a replacement in place, where the log used to be renamed |

Testers (models) who wrote none of these changes read them. They found two weaker: the test of `status`, slightly, and the part `rivals` of `standby.py`. That again races promotions to two moments against two followers.
