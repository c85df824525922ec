# Bugs that the tests found

**Decision.** Every bug that a test found is listed here, with the test that guards against it.

**Status.** A list up to commit 4ba760e. Each later bug has [an entry of its own](README.md). The tests and files are named as they were when each bug was found.

**Prior art.** Deterministic simulation, as in FoundationDB and TigerBeetle; fault injection on real processes, as in Jepsen.

- **A flipped bit in RocksDB's manifest took the engine back to an earlier flush, silently.** It
  passed for a torn tail. The engine now notes its flushes in a separate file. Found by flipping
  bits; test `a_manifest_that_has_lost_a_flush_is_damage`.
- **Some damage was reported as an I/O error, not as corruption:** a bad last batch in an old log
  file, and a missing engine file. Tests `damage_to_a_log_is_never_served` and
  `damage_to_an_engine_is_never_served`.
- **A log that was shortened and then reset could not be reopened.** raft-engine's parallel recovery
  kept overwritten entries and saw a gap. Found by the mirror test; test
  `a_log_that_was_shortened_and_then_reset_reopens`.
- **Resetting a log to a lower index during a purge panicked.** A reset now waits for the purge. Found
  by the mirror test; test `logs_can_be_reset_backwards_while_they_are_purged`.
- **ε dipped below what the time servers claimed.** When they shifted back, `earliest` stood still
  and `latest` fell. Found by repeating the clock's tests; test
  `sources_that_shift_back_do_not_squeeze_the_interval`.

## Found by the simulator

The tests are in `crates/testing/sim/tests/regressions.rs`. None of these gave a wrong answer; each left a
cluster unable to finish something after the faults had stopped.

- **A member that had been sent a snapshot never got entries again.** Raft still had it down as
  behind the log, and it refused further snapshots. A snapshot also made a running replica doubted,
  so under a short log it could need the next one before it was trusted. Seed 18; test
  `a_replica_follows_the_log_again_after_a_snapshot`.
- **A range whose quorum needed a node with no replica was stuck for good.** Three nodes, one empty
  disk and a restart of another were enough: doubted votes need a third, and only a leader sent
  snapshots. A replica with no leader now offers itself. Seeds 6, 16, 18 and 51; test
  `three_nodes_come_back_from_a_blackout_that_cost_one_its_disk`.
- **A group that forgot the commit of a removal waited for the vote of the node that had left.**
  That commit is now synced, and the node that left answers a campaign with it. Seed 120; test
  `a_group_that_missed_the_end_of_a_move_does_without_the_node_that_left`.
- **Four refused snapshot offers took every slot at every beat,** so the parent that would have made
  room for them was never sent. Seeds 19, 572 and 1407; test
  `a_node_that_slept_through_many_splits_catches_up`.
- **With more voters than zones, placement moved ranges between two nodes for ever.** Each move
  changed which cell the other ranges counted towards. Seeds 72, 151, 295 and 4307; test
  `placement_comes_to_rest_with_more_voters_than_zones`.
- **Transfers with two debits on nearly empty accounts jammed.** An attempt that gave way in a
  deadlock was tried again at once, up to eight times, and of 512 sent together as few as 51 had an
  outcome after 5 s. It now goes back to the client's back-off, and gives way sooner; see
  `simulator.md`. Seeds 136, 184 and 384; test
  `a_crowd_of_transfers_that_deadlock_on_funds_all_get_an_outcome`.
- **A replica that could not apply a merge threw its log away while it was still a voter.** It then
  had to refuse every copy that lacked those entries, and a group with no leader had no other. It
  now keeps the log. Seeds 240 and 15833; test
  `a_replica_that_a_merge_overtook_can_still_help_to_elect_a_leader`.
- **A node that was removed and added again at once was promoted on the word of its old replica,**
  which then applied its removal and left the group without a quorum. A learner must now have stored
  the present descriptor. Seed 206364; test
  `a_node_that_has_just_left_a_range_gets_no_vote_before_it_has_a_new_replica`.
- **After an overload the cluster did not recover.** A new leaseholder put a hot row's inherited
  intents into its timeline in hash order, which is quadratic. The node froze, lost its leases, and the
  next one did the same. Found by `tallydb bench --rate 300000 --no-reads` on a busy machine, which had
  not finished over a minute after its four seconds of load; test `intents_are_inherited_oldest_first`.

## Found by the drills

None gave a wrong answer. The tests are in `crates/testing/sim/tests/regressions.rs`.

- **Comparing replicas blamed a voter that had just been moved away,** so `ranges verify` failed on a
  healthy cluster while placement was busy. A range that has changed is now compared again. Found by
  `reshape`, seed 1534549496; test `replicas_agree_while_one_of_them_moves_away`.
- **A node was unready for two seconds whenever a replica moved to it,** which would take it out of a
  load balancer. Learners no longer count. Seen in the logs of `hot-range`; test
  `a_node_stays_ready_while_a_range_moves_to_it`.
- **Two empty disks could outvote the one full disk.** A leaderless replica offers a copy of itself
  to voters that have none, and two such copies counted like any doubted votes. My first fix, that no
  copy counts towards the majority, left 17 of 1,500 seeds without a leader: a split's child can rightly
  exist on only two nodes. Now a node that started on an empty or restored disk never counts towards
  the majority while a voter is missing. Found both by reading and, on real processes, by the outside check; test
  `two_empty_disks_do_not_outvote_the_one_that_remembers`.

## Found by review

- **Disks with syncs of 250 ms could never elect,** since votes expired after 500 ms. Rounds now
  lengthen, and the time counts from when the requests leave. Test `slow_disks_still_elect`.
- **A late frame from a node's earlier run could send its next run a commit index that it did not
  hold.** Unsent beats are now dropped when the run changes. Test `no_heartbeat_outlives_the_incarnation_it_was_for`.
- **A frozen range was sent back to nodes that had seen it absorbed,** and a lagging left neighbour
  gave way to that copy and destroyed itself. Seed 240.
- **Three nodes that had never restarted could lack a sound quorum,** because a split's child that
  arrived by snapshot was doubted. It now inherits from the confirmed replica that held its keys.
  No test reaches this deliberately.
- **A node that joined or was restored sealed its directory only if something asked for its status,**
  so with no probes every later start counted as a copy's. And the seal stayed when a doubted copy of a
  leaderless range arrived, which a restart then passed off as the node's own. Withdrawing the seal
  mended only part of that; the rest is under "sealed on stale news" below.
- **An old `store/` put back alone passed for current,** because the seal lay beside it. Test
  `a_store_put_back_alone_does_not_pass`.

## Found from outside

- **Two disks rolled back in place, as `rsync` does it, still passed for current.** The seal named a file
  that never changed. It now names itself and is replaced twice a second. Scenario `two-rewound-disks`;
  test `an_old_copy_guard_put_back_in_place_does_not_pass`.
- **A node whose engine's manifest was cut short near its start stopped at every start, and was never repaired.** RocksDB calls a missing
  family an invalid argument. The tests flipped bits in every file, but never cut one. Scenario `damage`; test `damage_to_an_engine_is_never_served`.
- **Four nodes would not serve if one had lost its disk and another had restarted.** My fix for two lost
  disks was stricter than it needed to be. Scenario `rollback`.
- **A time source that stepped misordered commits and made strong reads stale.** The node used the new interval until its peers outvoted
  it, a beat or two later. A step now [quarantines the clock](../clock-steps.md) first. Scenarios `clock-step*`; test
  `a_node_whose_clock_steps_stamps_nothing_until_its_peers_agree_with_it`.
- **Reads that gave no `at` were answered `invalid`, "too far in the future",** when one node picked their timestamp and a slower one judged it.
  Tests `only_a_timestamp_that_the_user_supplied_can_be_invalid` and `a_timestamp_from_a_fast_peers_clock_is_not_the_users_mistake`.
- **A node that started an hour fast stayed out for an hour after its clock was corrected,** waiting out promises that it assumed from
  its first reading. Test `a_node_that_started_on_a_wrong_clock_serves_again_soon_after_it_is_corrected`.

## Found on separate machines

- **Twenty nodes did not come back from a restart.** The directory's lease went to a node that was not a
  seed. The others were redirected to it, but only the directory gave out addresses, so they waited for
  good; a new node could not have joined either. A lab makes every node a seed, which hid it. A seed is
  now asked for an unknown address. Test `two_nodes_that_know_only_a_seed_find_each_other`.
- **An emptied node could be ready, and sealed, before it heard of a range with no leader.** After another
  restart it would have passed a stale copy off as its own past. It now waits for every range that the
  directory lists it in. Found by review; test `an_emptied_node_is_not_ready_while_a_range_of_its_has_no_leader`.
- **Ranges that took over ten seconds to copy moved back and forth for ever.** When the keeper's request
  timed out, placement forgot the move for one round, and sent a second range the same way. Seed 73553.
  Dropping the pause after the time-out did not help, since cells are worked out before moves are found.
- **After a long stall a hot range could commit more slowly than it was fed, for seconds.** The throttle for
  followers that are catching up held back the quorum too. Found by benchmarks; see [the-tail.md](../the-tail.md).
  That part has no test of its own.
- **A follower that had been cut off took about 13 s to begin catching up.** Its window shrank from 128 to 2
  with 128 lost appends in it, and Raft frees one for each heartbeat. So after a partition of two nodes had
  healed, pausing a third halved the commits. Found on separate machines; test
  `a_follower_that_was_cut_off_from_a_busy_range_catches_up_at_once`.

## Found in the last sweep

- **Replacing a deposed leader's entries while a purge copied them panicked raft-engine.** Such an append
  now waits for the purge, as a reset does. Found by `logs_agree`, which keeps the case.
- **A learner was promoted while it still needed a snapshot,** because it was few entries behind, and the
  range could not commit until the copy arrived. Seed 78424.
- **A nearly empty account served prepares of attempts that had ended seconds before.** A waiter was sent
  back only if one intent held it up for long, not if many did in turn. Each dead one then held the row until
  it had asked after its fate, and live transfers missed their deadline. I had put this down to the crowd
  itself. Seed 75266.
- **Two members that needed snapshots never got them,** when one chunk cost the throttle more than the 3 s
  that a receiver waits. A chunk is now at most an eighth of a second's worth. The default limits never
  came near this. Seeds 26064 and 47477.
- **Replicas could not be compared if that took longer than the retention window,** even with nothing
  collected, because the window was applied to checksums as it is to users' reads. Checksums are now
  refused only below what has really gone. Seed 17821, with a window of a second.
- **A merge could leave another range's data on a node for good.** A node that still had an old, wider
  replica over the absorbed span forgot it without clearing the part beyond. Nothing read that data, so it
  cost only space. The check that old versions go from every disk found it. Seeds 4335 and 3131.

## Found while scaling out

- **With every disk slow, leases changed hands for ever.** An idle node made no syncs, so after 3 s it
  thought itself well, was handed the leases, and fell ill again. `slow_disks_still_elect` had passed by luck:
  at 28 of 60 other timings a range had no lease. A node now retries a slow disk before it says that it is well.
  Test `leases_stay_put_when_every_disk_is_slow`.
- **Placement gave an overloaded node 79 of 97 leases.** It refused its calls, so its ranges looked idle. A node
  that is swamped, or under repair, now takes no more. Found on separate machines, with a store larger than memory.
  There is no test, and that run was not repeated.
- **The benchmark's census of an empty cluster took time in the square of its ranges,** since each page went on
  through all the empty ones after it. Found on 400 nodes, where it was stopped after three minutes.
- **A flood of large values cost a node its leases.** Admission counted requests and not bytes, so 200
  transactions of a megabyte made a frame of 99 MB, which could not be sent. One log entry could have grown
  as large, and then never been replicated. Nodes now take users' bytes at a limited rate, and an entry
  takes no new work beyond 16 MiB. Found by flooding a lab.

## Found by simulating 400 nodes

- **After a cold start one node of each cell held every lease.** Voters' turns to campaign passed while none was able
  to, so the first to become able found them all overdue. `nodes_that_start_together_share_the_leases_without_help`.
- **Filling a cache of routes took time in the square of its size**: each route shifted all after it. A page now goes in at once.
- **Clients' probes grew with the ranges that were down**, and their look-ups with the gaps that they had filled.
  `cold_clients_and_lost_zones_cause_no_storm`, `answers_that_fill_one_gap_do_not_count_against_the_next`.

## Found by watching the console

- **A node that woke from a pause stalled its peers.** It answered all the beats that it had missed at once, and
  for each answer its leaders read the same entries from disk again, on the node's thread. In a debug build on a
  busy machine, turns took up to 455 ms, and once a healthy node lost its leases. Entries are now resent at most
  twice a beat: 8 reads and not 86 in `a_follower_that_wakes_is_not_sent_its_entries_once_for_each_heartbeat_that_it_missed`.
  Five more pauses cost no peer a lease, but one turn still took 161 ms, since the remaining reads are on that thread.

## Found later, by review and from outside

- **A burst of transfers could wedge the range of an account with many holds.** Each version lists the holds in
  force, and settling was not held to the limit on an entry. With 1,024 holds, 4,000 credits settled into one entry of
  82 MB, which no leaseholder could have sent. Such a row now takes fewer intents at once, and what does not fit
  in an entry settles in the next (`crates/core/txn/tests/entries.rs`).
- **Reads could make a message that was too large to send,** which breaks its connection. A thousand relayed reads
  of a large value were answered in one frame, and so were any number of large entries for a follower. A
  session's batches did not count rows' holds, nor pages of versions and records. Each of these is now bounded
  (`relayed_reads_of_large_values_do_not_swell_a_frame`, and tests in `post.rs` and `sessions.rs`).
- **A node that woke from a pause stalled its peers.** It answered all the beats that it had missed at once, and
  for each answer its leaders read the same entries from disk again, on the node's thread. In a debug build on a
  busy machine, turns took up to 455 ms, and once a healthy node lost its leases. A limit on resending left turns of
  161 ms, and a node that returned after 8 s at 80,000 transfers a second still brought the cluster down. The reads are
  now done on other threads, and shared: `a_follower_that_wakes_is_not_sent_its_entries_once_for_each_heartbeat_that_it_missed`.
- **A transfer was declined at a timestamp at which its transaction's reads were no longer true.** The outside
  check found it once in 763 declines, as ε fell from 250 ms to 4. A fast clock stamped the decline; the rows that
  had been read were then released as for any abort, and a slower clock stamped a write below the decline. No money or
  key was wrong. A refusal's verdict now carries its timestamp, and raises those rows' floors:
  `what_a_declined_transfer_read_stays_unchanged_up_to_its_timestamp`.
- **A node that had served SQL could not be restarted at once after `SIGKILL`.** The outside check found it. Its pg port
  was still in use, presumably by its SQL process, which is slow to die at the lowest priority. The node now starts, and
  takes the port when it is free: `a_node_starts_while_its_sql_port_is_still_held_and_takes_it_later`. And the SQL
  process is now given only connections, never the port: `no_statement_changes_the_books_or_reaches_a_file_or_harms_the_node`.
- **With three disks lost, restarting a replacement made the cluster go on from the two survivors,** which may lack
  acknowledged commits. By then it had copied their replicas, so its disk no longer looked empty, only restored. Found while
  rehearsing the runbook. A directory now remembers that it began blank until it has caught up, and going on takes
  `--trust-disk`: `a_restart_does_not_pass_an_empty_disk_off_as_one_with_a_past`.
- **The same happened if the stores were emptied in place.** Only a missing `store/` was marked blank, and an emptied one even
  kept its seal. Found in review. The engine's contents now decide: `a_store_that_was_emptied_in_place_counts_as_an_empty_disk`.
- **A replica that applied two merges in one step lost the second range's data,** and audits that it answered missed those
  accounts. Its node still had an old replica that covered both. The part of that beyond the first merge was cleared only after
  the second had been imported there. Now only what lies beyond both is cleared. Seed 1050; test
  `a_node_that_applies_two_merges_at_once_keeps_the_data_of_both`.
- **A routing client with the right to write could capture a hold to another payee, or under another id,** and so leave it
  looking as if it were still in force. It could also spend the id of a capture, or set a credit limit on an account that was closed or
  could go negative. The books still balanced. The server now looks up what such a write quotes: `crates/tallydb/tests/ports/forgery.rs`.
- **A busy account near zero could neither pay nor decline,** so its debits queued for as long as the load lasted. See
  [convoys.md](../convoys.md); test `a_busy_account_that_hovers_at_zero_answers_every_debit`.
- **A node that began blank could pass for one with a past, if it failed to write that down.** Withdrawing its seal took two
  writes, the blank mark and then an empty seal, and the second went ahead without the first. Skipping the second would have been
  worse, since a sealed directory is trusted most. The seal is now renamed to the mark. Found in review; test
  `a_copy_guard_is_withdrawn_for_a_blank_mark_even_when_no_file_can_be_made`.
- **An emptied node could be sealed on stale news, and two empty disks then lost a commit.** The directory had not heard that a range
  had moved to it, and that range had no leader. After a restart the node took a stale copy for its own past. The simulator could not
  show it, since it took any disk with a replica for sealed. The directory now answers only from news later than the node's start, and
  a running node never withdraws its seal. Found in review; test `an_emptied_node_stays_blank_while_the_directory_may_not_know_all_its_ranges`.
- **A blackout just after new nodes became voters left a range with no leader for good.** They were not sealed yet, so they came back
  blank. A learner is now promoted only once its node is sealed. Found when the simulator began to keep seals: seeds 135, 145, 248 and
  312; test `a_cluster_comes_back_from_a_blackout_just_after_new_nodes_took_its_votes`. Seeds 325 and 547 emptied a second of three disks
  before the first was sealed, and the ranges then refused to elect, as they are meant to. Having the simulator wait for the seal spared it some second losses, so it now grants the seal, and takes the next disk as early as it always did.
  The refusal has its own test, `a_second_disk_lost_before_the_first_node_was_ready_stops_a_range_of_three`.
- **A node that had left the directory's range, and was then emptied and sealed, could raise the old group again.** Two replicas that had
  missed the move offered it their copy, and it voted as if it had forgotten nothing. With one more disk empty and two nodes down, they
  overwrote committed entries. At first a sealed node refused a rescue of the directory, and gave a blank vote without a replica. Refusing alone
  left a group of four with no leader once a disk was rolled back to before it held one. For other ranges the directory names the voters, which a
  new keeper failed to do until it had read its rows. Found in review; tests `a_node_that_left_and_was_emptied_does_not_raise_the_old_directory`,
  `a_disk_from_before_it_held_the_directory_still_counts_as_present` and `a_directory_leader_that_has_not_read_its_rows_leaves_no_stray_to_think_itself_current`.
    That blank vote reopened the hole, twice: `a_node_that_left_and_was_emptied_does_not_help_an_old_disk_raise_the_old_directory` and
  `the_old_directory_stays_dead_even_when_all_its_voters_are_there`. The node now keeps a mark instead; see [lost-disks.md](../lost-disks.md).
  A keeper could also have a node sealed and then die before it had saved the routes that showed what the node had left. It now saves them first:
  `an_emptied_node_is_told_its_ranges_only_once_a_later_directory_leader_would_know_what_it_has_left`.
- **Ranges moved between two cells for ever, while the directory's own move was stuck.** With both anchors among its voters, its home was the cell
  with more members. Nodes that are alone in their zones count for whichever cell has more ranges, so its weight followed each range that moved.
  The moves kept its log growing faster than its learner could copy it. Seed 184688, one in 90,000; test
  `a_large_range_that_is_stuck_between_two_cells_does_not_chase_the_others_back_and_forth`.
- **A relay took a dead leaseholder for alive if one of its last frames came after its connection broke,** and passed calls to it for a quarter of
  a second. It showed when a change to readiness shifted `a_relay_keeps_calls_through_an_election_but_not_for_a_range_without_a_majority` by a
  few milliseconds; 4 of 20 timings had it.

## Found by reading the tools

- **`bench --dir D` loaded another cluster if `TALLYDB_ADDRESS` was set,** as the runbook has operators do, and would have
  opened and funded accounts there. Every command now refuses both at once:
  `an_address_left_in_the_environment_never_stands_in_for_the_lab`.
- **`tallydb_ready` did not follow `/readyz`.** It knew nothing of draining or of tokens, so it stayed at 1 on a secure node
  that refused everyone: `the_metric_of_readiness_agrees_with_readyz`.
- **A SQL session with 100 settings could not change or reset any:** `a_session_that_is_full_of_settings_can_still_change_and_reset_them`.
- **The directory's node was left with a third of its leases** for a quarter of a minute after each new keeper, in the 400-node simulation. The keeper rewrote
  every member's row, and placement took that for load. Test `a_new_directory_leader_writes_no_row_that_is_right_already`, and the simulation's own check of leases.
- **An audit went through all but the first 10,000 ranges one at a time,** which is why that simulation's closing audit never ended. Only the simulation has so many.
- **Transfers that were bound to be declined queued for a scarce account, one round trip each,** and a crowd of them missed its deadline. The scarce row
  turns an attempt back at once, while a refusal waits for the log, so the refusal always came too late and was dropped. Now the row that refused leads the next
  attempt. Seed 31945, one in 100,000; test `transfers_that_are_refused_elsewhere_do_not_take_turns_at_a_scarce_account`.
- **A wrong path or method closed the connection without saying so, if the body came late,** and the client's next request failed. The body is now read.
  Found by Schemathesis on a busy machine; test `a_body_that_nobody_wanted_does_not_cost_the_connection`.

## Found by reading what the simulator cannot run

- **A node whose log had a gap stopped at every start, and was never repaired.** raft-engine meets a gap with a panic, which
  the log catches and reports as damage. But the server's panic hook ended the process first, and the log's own tests have no hook.
  Test `a_log_with_a_gap_is_reported_as_corrupt_and_only_other_panics_end_the_process`.
- **A statement could list entries from after its period.** A `through` more than 1.5 s ahead was replaced by "now", with no bound,
  and a failover could carry that read past it. Test `a_statement_ends_with_its_period_even_if_that_passes_while_it_is_read`.
- **A node that still voted could be listed as "decommissioned",** which tells an operator to remove it. Its replicas were counted from
  the ranges that the keeper knew of, and a new keeper may lack half of a split, or a move. A move just asked for did not count either.
  A leaving node's count now stays above zero while any of those is possible. Tests `a_leaving_node_is_not_called_empty_while_*`.

## Found by reading where trust in a disk rested on a clock

[rejoin-without-clocks.md](../rejoin-without-clocks.md) has the fixes. The tests are in `crates/testing/sim/tests/rejoin.rs`, but for the last.

- **A rolled-back follower with a slow clock helped a deposed leader overwrite a commit:** `an_old_disk_with_a_slow_clock_does_not_help_a_deposed_leader_commit`.
- **A suspended candidate won with a vote that had been forgotten:** `a_suspended_candidate_does_not_count_a_vote_that_was_forgotten_meanwhile`.
- **An emptied node was sealed on old news:** `an_emptied_node_with_a_slow_clock_does_not_take_old_news_of_its_ranges_for_new`.
- **A suspended keeper was believed:** `a_suspended_directory_leader_does_not_tell_a_voter_that_it_is_outside`,
  `a_suspended_directory_leader_does_not_send_a_stray_to_a_node_that_has_left_and_been_emptied`.
- **A suspended leader gave a stale copy to a node that had left:** `a_suspended_leader_gives_no_copy_to_a_node_that_has_*`.
- **A clock that stepped back cost its leases:** `leases_are_still_renewed_after_every_clock_has_stepped_back`.
- **A keeper with a slow clock would miss the last rows of its predecessor:** `a_directory_leader_with_a_slow_clock_reads_all_that_its_predecessors_wrote`.

## Found by trying the interface's edge values

- **A retry with its debits in another order was paid twice,** since the first leg named the payer. Legs now have a
  [canonical order](../ordinary-mistakes.md). Test `a_retry_with_its_legs_in_another_order_is_the_same_transfer`.
- **An audit at a timestamp in milliseconds said `balanced`,** of no accounts. Test `a_moment_before_the_books_began_is_invalid`.
- **Unknown query parameters were ignored.** Test `an_unknown_or_repeated_query_parameter_is_invalid_on_every_route`.
- **Every backup was logged as a restore.** Its first request was a restore's, and a catch-all named it. Test `backups_and_restores_are_logged_by_their_own_names`.
- **The overload alert [missed the main refusals](../counting-refusals.md).** Tests `bodies_that_find_no_room_are_counted_once_each_and_logged` and
  `a_flood_is_refused_as_overloaded_and_what_is_refused_never_takes_effect`.
- **A capture over HTTP with `"legs": []` took the whole hold.** An empty list passed for no list, as it must in gRPC. It is now
  `invalid`. Test `a_hold_is_captured_voided_or_left_to_expire`.
- **The runbook's restore could leave two copies of every account.** On a lab of ten nodes, the five founders were emptied, founded
  again under the same name, and restored into, with the other five still up. Those joined with their old ranges. `restore`, `status`, `audit`
  and `range verify` all passed, and one balance was spent twice, through two nodes. With a new name the clusters stayed apart. A backup
  now names its cluster, and `restore` refuses a target of that name: `a_cluster_founded_again_under_its_old_name_is_refused`. **Reusing a name
  with no restore is still not detected.** Founders run `init` separately, and share nothing else from which to make an id.

## Found by sending the largest legal requests

The first three had one cause, which [sizes.md](../sizes.md) tells of. The scenarios are in `crates/testing/sim/tests/sizes.rs`.

- **Declines made a log entry that could never be sent.** 6,000 transfers with 16 KB of metadata waited for one account's funds, and were
  declined in one step, as one entry of 98 MB. The range stopped until it lost its leader.
  `fat_transfers_that_are_declined_in_one_step_do_not_stop_the_range`.
- **One batch of payrolls caused a chain of failovers.** Its prepares made a frame of 70 MB or more, and so could a successor's probes.
  `a_batch_of_payrolls_commits_and_costs_no_lease`, `a_successor_recovers_payrolls_whose_intent_queries_fill_many_frames`.
- **A read-only token could break the connections between nodes,** with relayed look-ups of one large record. The bound on a frame's replies
  counted rows, and not records. `relayed_look_ups_of_a_fat_record_are_all_answered_and_cost_no_lease`.
- **Admission control counted a transfer of 4,096 legs as one request.** Ten batches of them took a node to several times its memory.
  `payrolls_are_admitted_by_their_legs_and_the_rest_are_refused_for_certain`.

## Found by letting clocks lie

The tests are in `crates/testing/sim/tests/lying_clocks.rs`, and [fencing-through-the-log.md](../fencing-through-the-log.md) has the fixes.

- **One lying clock could create money.** A deposed coordinator answered "aborted" for a transfer that its successor had committed, and one row
  dropped its leg. Test `a_deposed_coordinator_cannot_abort_what_its_successor_committed`.
- **A transfer could be acknowledged and then aborted.** A deposed coordinator counted a late vote that recovery had not seen. Test
  `a_deposed_coordinator_cannot_acknowledge_what_its_successor_aborted`.
- **A transfer could be dated before an audit that lacked it,** after a restart with slow clocks. Test `nothing_is_ever_stamped_below_an_audit`.
- **A node that restarted with a slow clock could give two attempts one name.** Found by reading. Test
  `two_attempts_that_a_restarted_node_gave_one_timestamp_stay_apart`, in `crates/core/txn/tests/fencing.rs`.
- **A slow coordinator could date a general transaction before what it had read.** Found by a seed. Test
  `a_transaction_is_dated_after_what_it_read_however_slow_its_coordinator`, in the same file.
- **A deposed coordinator could report a conflict for a transaction that its successor had committed,** so the client ran it again. Its "not found"
  could likewise change the reason for a hold's decline. Found by a review. Tests `a_conflict_waits_for_a_new_entry` and
  `a_look_up_that_finds_nothing_waits_for_a_new_entry`.
## Found by attacking merges

- **A client could freeze a range for good.** It chose ids that missed the size sample, placement merged the range on that estimate, and
  the data was too large to send. The sample is now keyed, the data is counted, and a merge can be undone. Tests
  `keys_chosen_to_miss_one_engines_sample_do_not_miss_anothers` and `a_range_that_has_outgrown_its_estimate_is_not_merged`.
- **A merge into a neighbour with no majority took the merging range down too.** Test `a_range_whose_left_neighbour_has_no_majority_opens_again`.
- **A deposed leaseholder whose clock lied could confirm a merge that never happened,** and the asker would destroy its replica.
  Test `a_deposed_leaseholder_whose_clock_lies_answers_no_order`.
- **A client could hide a hot key from the load sample,** by the order of its requests. Test `a_client_that_knows_the_code_cannot_hide_a_hot_key`.
- **A leader that could not commit kept its lease for good,** and nothing reported it. Test `a_leader_whose_entries_do_not_get_through_steps_down`.
- **SQL gave other answers than PostgreSQL, without an error.** `to_char(time, 'YYYY-MM')` returned its template, so all months were one
  group, and `AT TIME ZONE` followed by a cast did not convert. Comparing with a real PostgreSQL found more: `NOT IN` with NULLs,
  `FULL JOIN ... USING`, and NULL intervals sent in binary as zero. Values are now computed by our own table of functions, and the rest is
  refused ([sql-dialect.md](../sql-dialect.md)): `every_expression_agrees_with_postgres_or_is_an_error`.

## Found by a sweep of 50,000 seeds, a quarter with lying clocks

None lost money or changed an outcome.

- **A merge that always failed froze its range every ten seconds, for good.** The pause before the next try now grows. Seeds 16607 and 49458;
  test `a_range_whose_merges_keep_failing_is_subsumed_ever_more_seldom`.
- **A transfer on a scarce account starved while leases moved.** Each ended tenure left its waiting attempts in the account's line, where each
  held the account for 250 ms in its turn. Seed 14233; test `a_waiting_attempt_ends_with_its_coordinators_tenure`.
- **A timestamp that the cluster had given out was called `invalid`** by nodes whose clocks were all slow. They now look at their logs too. 33 seeds.
- **A range stopped for ten seconds or more when a second voter joined it.** The lone voter committed a burst of entries together with the
  promotion, and then dropped them from a full log, so nothing could commit until the new voter had taken a snapshot. A leader now keeps what a
  majority lacks, and a learner is promoted only when it is close to the end of the log, not just to what is committed. My first guess was the
  small window for followers that are far behind; the trace showed the new voter only 44 entries behind. Seeds 12823 and 29064 of the next sweep; tests
  `a_full_log_keeps_the_entries_that_a_new_voter_needs_before_anything_can_commit` and `a_learner_is_not_promoted_while_it_lacks_a_long_uncommitted_log`.

## Found by the black-box suite, on other machines

- **A lab's node could not listen again after a restart,** where the kernel's ephemeral ports begin at 16,384: an outgoing connection had taken its port.
  The lab now reads that range, and avoids it. Test `blocks_outside_the_ephemeral_range_come_first`.
- **The suite's own `crowd` scenario** still expected legs in the order in which it had drawn them, after answers had begun to list them in one fixed order. It reported
  113,505 violations, and the same history had none with its legs sorted.
- **Two commits with one timestamp were stored a nanosecond apart,** so an audit at the first of those nanoseconds lacked a leg. Every way of preventing the tie
  rested on a clock or on a disk. Now the commits share one version, which lists both; an ordinal in each version's position would have reached every cursor and
  range boundary. Found in review; test `a_read_at_a_timestamp_that_two_commits_share_sees_both`.
- **A second process with a live node's id was accepted,** and clients were sent to its address long after it had gone. Found by cloning a machine;
  test `a_clone_of_a_live_node_stops_and_does_no_harm`.
- **A node that was catching up refused transfers that it would only have redirected,** because its engine was behind. Found by restarting a node under
  load; test `a_node_that_is_catching_up_redirects_payments_and_refuses_none`.

## Found by floods, and by trying nearby rates

- **A flood ended in doubt though every copy had been refused.** The router ignored the refusal of a copy that it had given up on. Test
  `a_late_rejection_ends_the_doubt_about_its_copy_unless_it_is_an_interruption`.
- **A contended transfer went on retrying until its client's deadline,** on slow disks. Test `a_flood_on_scarce_accounts_gets_certain_answers`.
- **Transfers starved between two accounts that pay each other.** See [scarce-money.md](../scarce-money.md). Test
  `two_accounts_that_pay_each_other_starve_no_transfer_at_any_nearby_rate`.
- **An emptied node said that it was ready while a range that had moved to it unreported still counted on it,** and was then the fourth vote beside a volume
  that was rolled back. Found in review; test `an_emptied_node_is_not_ready_while_a_range_may_have_moved_to_it_unreported`.

## Found by attacking store identities

- **A stale snapshot could arrive after an emptied node had reported ready.** The node had helped to vote itself out of the range, and a replica that missed
  that was rescuing it. Blank as it was, it made the last vote beside a volume that was then rolled back, and the old voters overwrote a commit. The node-wide
  recovery had waited for snapshots and voided old offers, and both went with it. Now a rescue holds readiness back, and its sender asks the directory again
  once the offer is accepted. Tests: `crates/testing/sim/tests/late_rescue.rs`.

## Found by a sweep of 328,000 seeds

- **One lost disk and a restart could stop a range of three voters for good.** A voter had missed the split that made the range, and had since left its
  only other range. It restarted with no replica, took its store for an empty disk, and so was a second blank voter. Nothing was lost. A store that still has
  its id now keeps its lineage. Seed 319593; test `a_store_that_restarts_with_no_range_is_not_taken_for_a_second_lost_disk`.
- **The simulator's closing read could never finish.** This was the test's mistake. It scanned dozens of ranges one after another, at 40 ms each, under a retention
  window of one second, and was rightly refused as too old every time. After such a refusal it now reads the same keys at one snapshot, in concurrent pieces.
  Seed 82513 and five more; test `the_workload_closes_even_if_one_scan_of_its_keys_outlasts_the_window`.
- **A node whose clock was days slow called the present "too far in the future",** if its logs held no timestamp yet. Just after a start it knew of no peers, and so
  took itself for a majority. And after a suspension it measured the request from its own clock alone, and so did not wait to hear from its peers. Seed 238324; tests
  `a_node_that_starts_a_day_slow_does_not_call_the_present_the_future` and `a_node_whose_clock_has_just_lost_a_day_does_not_call_the_present_the_future`.
- **A node took itself for a detour to a dead peer.** It ignored the forwarding of its own router's calls, and so answered the ping that was meant for the peer.
  It then named a broken link for as long as the peer was down. Found in review; test `no_node_finds_a_detour_to_a_dead_node_through_itself`.
- **The simulator held a write to real-time order although a lying clock had stamped it.** Its client had given up just before the first lie, so it counted as ended,
  but it waited two more seconds in a stalled node. The check was wrong, and now takes a write in doubt as still under way. Seed 36737 of b799102.
- **The new engine let a few bytes decode into a large row,** so one log entry could take gigabytes; kept unfinished tables until a flush, which a full disk refuses;
  and stopped on a restored version at the last timestamp. All three were found in review, and each has a test.
- **A distant follower that was far behind caught up at only two appends for each round trip,** whatever the link could carry. With tiny entries and a
  round trip of 20 ms that was 100 entries a second, and the replica was still behind a minute after the faults. The window now grows with the quickest
  round trip, from 2 below 6 ms to 32. That alone made things worse where frames overtake each other, since each rejection costs the window: with 3 ms of
  jitter, 4,000 appends took 67 simulated seconds and not 51. With a reorder buffer at the follower they take 14. Seeds 27091 and 165167; test
  `a_distant_follower_catches_up_at_more_than_two_appends_a_round_trip`.

## Found by following up reviews

- **A duplicate of a whole rescue put a stale replica on a node that had been ready,** and the old voters then overwrote a committed entry. A leader's snapshot
  could do the same if the leader was suspended, or if a chunk was slow. The receiver now draws each snapshot's id, and
  [drops them all when it becomes ready](../store-identities.md#stale-snapshots-the-third-time). Tests: `a_duplicate_of_a_whole_rescue_raises_no_old_group`,
  `a_snapshot_that_was_on_its_way_when_a_node_left_and_became_ready_is_not_installed` and
  `a_suspended_leader_gives_no_snapshot_to_a_node_that_has_been_emptied_and_left`.
- **A node that had been suspended for over an hour called the present "too far in the future":**
  `a_node_that_was_suspended_for_two_hours_does_not_call_the_present_the_future`.

## Found by the change feed

- **Commits could be stamped before the books began,** if the first leaseholder's clock was fast and it stamped nothing. The feed, which starts at the beginning,
  left them out. The beginning is now a floor. Seed 1054; test `nothing_is_stamped_before_the_beginning_that_fast_clocks_gave_the_books`.

## Found by reading the claims beside their neighbours

- **A deposed tenure with a lying clock could panic on a claim,** in two ways. It might hold a copy of the claim above the commit timestamp, because its successor's
  vote had counted. Or it had refused a batch in memory, looked the refusal up, and found its successor's record. Both asserts were true only of a tenure that
  still leads. Such a claim is now dropped, as a late copy of a prepare is: `a_deposed_tenure_drops_a_claim_that_lies_above_its_commit` and
  `a_deposed_tenure_drops_a_refused_claim_if_another_attempt_has_the_record`.
- **`restore --at` took some transfers of atomic batches for writes to users' keys,** when a byte of the batch's digest looked like a general transaction's mark.
  It then refused a moment that the backups covered, or with `--allow-no-keys` left every key out. The mark now counts only right after a transfer's
  whole memo: `no_transfer_of_a_batch_seems_to_have_written_users_keys`.
- **A backup with many atomic batches could not be restored.** A restore cut its requests by an estimate that left out a version's tied writes, of which a batch
  makes up to 1,000. The requests outgrew what a node reads, and every retry failed, though the backup had succeeded. Items are now measured by their
  encoding, which cannot drift: `large_atomic_batches_are_restored`.
- **An atomic batch could be answered as half committed,** if a restore had kept only the earlier records of its decline and another of its transfers had since been
  paid alone. Each record must now be the batch's own: `a_batch_whose_decline_was_restored_in_part_is_a_conflict`.
- **A statement could make the engine decode a million writes,** since it read up to 1,001 versions and only the node's own thread cut them to a page. The engine
  now ends the page: `a_history_of_large_versions_ends_once_it_fills_a_page`. History in the archive is still read by count, and cut afterwards.
- **A false alarm:** the simulator held an ordered batch to real-time order if it was sent again after clocks had stopped lying, though it only repeated timestamps
  that a lying clock had given. That was 2 of 2,962 runs with 60% composed payments. Only the transfers that were under way during the lies are now left out.
- **Retries of archived ids could stop all transfers.** While they waited for a slow store they counted as the engine's queries, so admission control took the
  engine for behind. The node now hears which queries have gone on to the archive: `retries_that_wait_for_a_slow_archive_hold_up_no_new_transfer`.

## Found from outside, in captures

- **A capture of all that is left could be declined for good as `exceeds_hold`,** with most of the hold left. The client worked the rest out from a read, and another capture
  committed in between. The payer's row now checks that the amount is still the rest, and otherwise answers with a conflict, which leaves no record. Test
  `a_capture_of_the_rest_takes_what_a_rival_leaves`. I first thought of a condition on the row that counts the captures, but a check does not keep that row's other intents out.
- **A named capture that was declined was "not found" for good,** though its id was used up. Test `a_named_capture_that_was_declined_is_found_with_its_reason`.
- **A capture of all that is left could be given the wrong reason.** It first asks for the whole hold, so after an earlier capture a credit's allowance refuses it. If that
  refusal came before the payer's row said that the hold was voided, or the account frozen, `exceeds_hold` was recorded. The payer's refusal now decides. Found by reading. Test
  `a_capture_of_the_rest_is_declined_for_its_payers_reason_whoever_answers_first`.
- **Looking up a large hold took memory out of all proportion.** Each capture's record repeats its hold. With 4,096 legs, 16 KB of metadata and 1,000 captures, 16 look-ups at once
  raised a node's peak by 1,300 MiB. Such a hold may now have 28 captures, and the same look-ups take 28 MiB. Reading in windows would not have bounded the answer, which lists
  every capture's legs. Test `a_large_hold_has_fewer_captures`.

## Found by a sweep, in the change feed

- **A consumer with little memory read ahead until it had a whole page,** far beyond that memory, and so went minutes without an answer when it had a hundred ranges to scan for each
  small window. A page now ends once the memory is full. Seed 13856 of 21e73ea; test `a_consumer_with_little_memory_gets_a_page_once_that_is_full`.

## Found by a sweep, in captures

- **A late capture was told `hold_expired` where `hold_captured` was true,** while a clock was fast. The client counted the hold's captures as of another node's present, which was
  before the final one. It now counts them as of the decline at least. Seed 240348 of 5ed27a7; test `a_late_capture_is_told_of_the_final_one_even_by_a_node_that_is_behind`.
