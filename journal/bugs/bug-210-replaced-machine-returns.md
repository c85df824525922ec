# Bug 210: under the shipped unit, a replaced machine came back, and SIGHUP ended a node for good

Found by: reading the unit against systemd's manual, and imitating its restarts on real nodes.

## How it showed

- A replaced node exited with 1, and `Restart=on-failure` started it again for ever. During the new machine's reboot of 15 s, the old one took the id, and the new one was locked out. `status` passed.
- SIGHUP killed a node, with no line in the log and no hand-over. systemd counts that as a clean exit, and did not restart it.

## Fix

- A process whose id another has exits with 7, which the unit lists in `RestartPreventExitStatus`.
- If its store has served, it first leaves a file `replaced` in its data directory, and no node starts there until an operator deletes it (`server/src/replaced.rs`).
- Nodes and time servers log SIGHUP and go on. The unit has `Restart=always`.

## Considered and rejected

- **The exit code alone.** It stops one supervisor, until the old machine is next rebooted.
- **Marking every duplicate.** A replacement that is started before the old machine is off is a duplicate too. It has no data, so it leaves no mark.
- **Ignoring SIGHUP in `tallydb dev`.** That runs in a terminal, and should end with it.

A wrong guess: that ignoring the signal was enough. Once the terminal is gone, the log's writes fail, and tracing-subscriber reports that with `eprintln!`, which panics. That report is now off.

## Limits

An old machine that has never met its replacement, and is started while that is down, takes the id. To its peers it is an old disk that was moved back, and nothing is lost.
The replacement is then the one that is refused, and marked. No test runs systemd itself.

That is inside the fault model, and costs it one forgotten disk:

- If no leader had vouched for the replacement, it acknowledged nothing, so the old store has forgotten nothing.
- Otherwise a quorum logged the replacement's generation first (`rejoin/witness.rs`). Every majority has one of that quorum, which drops the old store's frames and tells it why, whatever its boot token says.
  The old machine restarts with a new store id, which is blank in every range until a leader has caught it up. So it makes no majority, and answers nothing from its old books.
- The replacement's disk is left as it is, so a recovery can still use it.

`two_replaced_machines_that_come_back_elect_nobody_who_missed_their_replacement`, `a_replaced_process_elects_nobody_though_its_side_never_heard_from_its_replacement` and `two_disks_that_are_moved_back_make_no_majority`
stage it, and `model-check/src/disks.rs` has successors in every schedule.

We considered making such a store exit for good, in place of restarting. But the node cannot tell a machine that was started by mistake from a disk that was put back because its replacement died,
and that must catch up with no operator. An old machine with an emptied disk would take the id either way.

## Tests

`a_replaced_machine_does_not_take_its_id_back_while_its_replacement_is_down`, `a_node_and_a_time_server_go_on_after_sighup` and `the_unit_restarts_a_node_however_it_ends_unless_it_was_replaced`.

## Attempts to break it

Three nodes and their time servers went on after SIGHUP. Replacements were not tried beyond the test above.
