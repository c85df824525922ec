# Bug 253: a planned move with every disk stayed shut, and the way out dropped acknowledged transfers

Found by: a tester of leads (a model).

## How it showed

Transactions read users' keys until the nodes were stopped. Copies of all disks stayed shut in 5 of 5 runs, with nothing torn, and the backup at the cut had as few as 0 of 100 transfers.

## Cause

A copy has no boot token, so each range may lack what came after its closed timestamp. That is logged once a second, or far less often in an idle range. The last readers were later, and so in doubt.

## Fix

A leaseholder that stops, or loses its quorum, leaves a *farewell* in its own log (`range/src/farewell.rs`). Its safe time moves the start of the gap, and the end of its lease moves `lost_after`.
The first version failed on five nodes: the next node to stop was handing its lease on when it found the quorum gone, and had no tenure. So a log that ends between tenures is complete up to its `Close`, which a transfer now puts at the present.
`has_every_commit` and the cross-check are unchanged. `verify` and the runbook say to start the originals again.

| Rejected, on paper | Why |
|---|---|
| Commit a closed timestamp on SIGTERM | When nodes stop one by one, the leaseholder serves until a *follower* takes the quorum away. Nothing commits after that |
| Propose it to the followers all the same | If the leader can send but not receive, the entry costs a candidate the votes of those who got it |
| Begin the gap at the lease's end | The log's last entries may not have committed, and the old cluster may have gone on without them |
| Replay the farewell like any entry | Only one replica would have the best log, and all the others would be copied anew |

With more than five nodes, ranges end at different times, and a reader that committed after some other range of users' keys had ended was still in doubt.
So a process that stops also leaves a *stop note*, of the processes that it has heard from (`node/src/rejoin/stop_note.rs`). If, since the first node stopped, the nodes have heard only from each other, nothing on their disks rests on a later run.
A range with most of its admitted stores among them then has its `lost_after` at the end of the stop (`recovery/src/plan/one_stop.rs`). The gap still begins where the first range ended, since the old cluster may have run again.

| Rejected, on paper | Why |
|---|---|
| Have a record list the keys that it read | Every such commit would pay for it, for good |
| Believe copies whose last runs overlapped | One cell may have been stopped, copied and started again while the other ran |
| Use the marks that peers hold | Only nodes that share a range hold each other's |

If a node is started while the others are being stopped, the notes prove nothing, and only the farewells count.

## Test

`copies_from_one_clean_stop_open_though_keys_were_read_until_then` and `a_farewell_vouches_for_nothing_that_a_later_leaseholder_committed`, in `crates/testing/sim/tests/recoveries/moves.rs`.
There too, `copies_of_two_cells_open_though_one_went_on_reading_keys_after_the_other_had_stopped` fails without the notes, and `copies_from_two_stops_stay_shut_if_a_transaction_read_what_one_lacks` fails if any notes are believed.
`tests/faults/recoveries/moved_one_by_one.py` shows it on eight processes.

## Cost

One entry when a leaseholder steps down, and one sync at a stop. A farewell rests on the lease, so unlike a closed timestamp it needs the clocks to be within their bounds. So do stop notes, which also cost a look-up in a map for each frame.
