# Scenarios that passed by the luck of their seed

**Decision.** A scenario must stage its race on every world seed, and `WORLD_SEED` runs it on any.

**Status.** In use.

Every scenario ran on world seed 0 alone. Any change to the protocol gives that seed another run, so these could have failed at any time.

| Test | Failed on | Why | Now |
|---|---|---|---|
| `an_abort_that_rests_on_the_lease_is_caught` | 10 of 16 | Bob's node had never called Alice's, and so looked for her leader instead of asking the deposed one | Bob pays Alice first |
| `a_node_that_applies_two_merges_at_once_keeps_the_data_of_both` | 4 of 32 | The node reached the directory by a detour, and dropped its replica before the merges came | The directory's node is paused |
| `a_leaseholder_takes_a_relayed_call_once_however_often_its_frame_comes` | 1 of 48 | It needed one of 20 random duplicates to come late | All come late, then all early, each with an exact count. The random case stays |
| `prepares_that_wait_for_a_row_do_not_hold_other_payments_up` | 4 of 24 | It needs a paused node to keep its lease for 384 ms, and a failover takes 322 to 413 ms, by the heartbeats' phase | The node is stalled, so it keeps its lease. Counting the waiting prepares as queued still fails the test |
| `a_safe_time_that_passes_open_commits_is_caught_by_the_feed` | None, but only 3 of its 200 random runs caught the bug | An intent in the coordinator's range holds the safe time back anyway | A scenario, which splits a payer's records from her row |
| `serving_past_the_lease_is_caught` | None, but only 3 of its 200 random runs caught the bug | The woken leader must get a read before any news of its successor | A scenario |
| `acknowledging_before_the_sync_is_caught` | None, but only 5 of 105 random runs caught the bug | Most voters must lose the same write | A scenario |
| `a_repaired_replica_waits_for_its_log_to_be_written` | 5 of 400, and it missed its bug on 3 of 16 | The slow log filled the leader's window of appends, and so stopped short of the snapshot | The snapshot is held up while entries commit. It catches its bug on 400 of 400. The old load stays, as `a_replica_whose_log_is_slow_is_repaired_under_load` |
| `a_node_of_an_earlier_cluster_with_the_same_name_does_no_harm` | Seed 1 | Its second world always had that seed, so both clusters were founded in the same nanosecond, and had one id | The new cluster is founded a little sooner, and then a little later |
| `the_repair_of_a_replica_destroys_no_history_whose_file_was_damaged` | 2 of 16 | The bad block was also a neighbouring range's, which first read it in the closing comparison, and was repaired just after | Every replica reads all that it holds before that |
| `a_leader_that_can_receive_but_not_send_is_soon_replaced` | 4 of 16 | [Bug 95](bugs/bug-95-mute-leader.md) | The test is unchanged |
| `a_leader_that_can_send_but_not_receive_is_soon_replaced` | 3 of 16 | [Bug 97](bugs/bug-97-deaf-leader-spoils-election.md) | The test is unchanged |
| `a_chain` | 4 of 48 | [Bug 98](bugs/bug-98-overtaken-relayed-call.md) | The test is unchanged |

The other planted bugs are still looked for in random runs. Each is caught by about one run in six or more, and gets 50 or 200 runs.
