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

Left: with more than five nodes, ranges end at different times. A reader that commits after some other range of users' keys has ended is still in doubt, since its record does not say which keys it read.

## Test

`copies_from_one_clean_stop_open_though_keys_were_read_until_then` and `a_farewell_vouches_for_nothing_that_a_later_leaseholder_committed`, in `crates/testing/sim/tests/recoveries/moves.rs`.

## Cost

One entry when a leaseholder steps down, and one sync at a stop. A farewell rests on the lease, so unlike a closed timestamp it needs the clocks to be within their bounds.
