# Bug 17: after going on from the survivors, two ranges served one account

## How it showed

Two survivors had missed a split, and its right half had moved to another cell. With `--trust-disk`
they brought the range back with its old bounds. An account's money was paid once in each range, and
`status`, `range verify` and `audit` passed.

## Cause

A range's own log was the only authority on its bounds, and the operator had made that log go back.

## Fix

A leader that was elected only thanks to `--trust-disk` on a store that the range has not admitted logs
`Revive`. The range then opens no tenure until it has applied `Resume`. The directory allows that after
a roll call in which every node lists its replicas, so its own memory does not matter. If newer ranges
serve the end of the span, the range gives those keys up. If anything else that is newer overlaps it,
it stays closed, and `status` and `range verify` fail with the reason.

A directory that went back too may have forgotten nodes that joined meanwhile, and cannot wait for them. So
every node lists its replicas when it starts, and is told of any revived range that has taken their keys back. A range
that is superseded like that logs `Revive` in place of opening a tenure, and stays closed, with its data.

## Still open

The revived range serves without the commits that only the forgotten nodes hold. And if those nodes return but cannot
reach the revived directory, because they are cut off or have a directory of their own, both ranges serve.

The survivors cannot prevent that. Their disks are the same whether or not other nodes joined after they
stopped. It would take a rule that no range serves without the directory, or that no node joins while a replica of the directory is
down. The first breaks a promise, and the second forbids repair. The directory's own range also serves before the roll
call, since it runs it.

## Test

`crates/testing/sim/tests/survivors.rs`, above all
`a_range_that_went_back_gives_up_the_keys_that_a_newer_range_serves` and
`a_range_on_forgotten_nodes_stays_closed_when_they_return`. What is still open is
`known_issue_17_a_range_that_went_back_never_serves_beside_one_on_forgotten_nodes`.

## Cost

Going on from the survivors takes a few seconds longer, and needs every node outside the range to be
up or decommissioned. In two cells whose ranges moved while the survivors were behind, it often ends in a
refusal, or with a range that has no replica left, and a backup must be restored. Two log commands, a flag in a range's state, and fields in reports are new.

## Attempts to break it

On real nodes, the runbook was followed for one, three, five and ten nodes: on copies of every disk, with a minority dead for good, and
with a majority's disks lost under load, also while ranges were moving to a second cell. Each came back in about ten seconds or less, with
every balance right, but for one. With six nodes, the flag on "a majority of the nodes" was not on a majority of each range. The runbook now
asks for it on every copy. That cluster then waited for its dead node to be decommissioned, as `status` said, and came back.

Nodes that the directory had forgotten served their range beside the revived one for good. That range now closes.

In the simulator, 400 runs made random splits, moves and merges behind two survivors, with the second cell up. Of those, 324 recovered in
full, and 71 left a range closed or a node unready. Five stopped at the simulator's check of leases: a range that had missed its own absorption reopened, long after the lost
lease had ended, with a floor below that lease's timestamps. No run had two leases at once. In 200 more, the second cell was down, against the runbook.
In 13 of those, the directory's own range served twice, or a log diverged, which in two runs made a node panic.
