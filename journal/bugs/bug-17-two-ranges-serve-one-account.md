# Bug 17: after going on from the survivors, two ranges served one account

Found by: the audit of 4ba760e.

**Fixed** by [one name, one history](../one-name-one-history.md), which takes the first way out of the proof below: no range goes on from its survivors within a cluster. A recovery makes a new cluster, whose plan gives each key one range.
Nodes that were named as lost, and are only cut off, go on as the old cluster. They exchange no frame with the new one, and answer no request that names its history.
Tests: `nodes_that_were_declared_lost_never_serve_in_the_new_cluster`, and the rest of `crates/testing/sim/tests/recoveries`.

The rest of this entry is from before that. The tests that it names went with the mechanisms.

## How it showed

Two survivors had missed a split, and its right half had moved to another cell. With `--trust-disk`
they brought the range back with its old bounds. An account's money was paid once in each range, and
`status`, `range verify` and `audit` passed.

## Cause

A range's own log was the only authority on its bounds, and the operator had made that log go back.

## The first fix

A leader that was elected only thanks to `--trust-disk` on a store that the range has not admitted logs
`Revive`. The range then opens no tenure until it has applied `Resume`. The directory allows that after
a roll call in which every node lists its replicas, so its own memory does not matter. If newer ranges
serve the end of the span, the range gives those keys up. If anything else that is newer overlaps it,
it stays closed, and `status` and `range verify` fail with the reason.

A directory that went back too has forgotten the nodes that joined meanwhile, and cannot ask them. Its survivors' disks are the same whether or
not any did, so the refusal must come earlier: such nodes are given no majority of any range, the directory's included, until every node that
may hold a replica of the directory has stored that they exist, or is decommissioned (`joins.rs`). Every quorum then has a node that the roll
call asks. So it now waits for the range's own members too, and for a node that was decommissioned while it was up, until that has no replica left.

Every node also lists its replicas when it starts, and is told of any revived range that has taken their keys back. A range
that is superseded like that logs `Revive` in place of opening a tenure, and stays closed, with its data.

## What that left open

An operator can declare a node's disk gone, by decommissioning the node or replacing it, and later go on from that disk after all. It
then serves beside the nodes that joined meanwhile, until they reach its directory. Or the operator can decommission a silent node that the roll call
waits for, although it is only cut off, and serves. The survivors cannot tell that from a dead node.

No rule in the nodes can prevent that, short of one of the two below. Take a cluster whose nodes 4 and 5 stop.

- In run A nothing else happens, and nodes 1, 2 and 3 lose their disks.
- In run B the operator declares 4 and 5 gone, the ranges move to new nodes, and nodes 1, 2 and 3 are emptied. The new nodes are then cut off from the old.

Nodes 1 to 5 have the same disks and get the same messages in both runs, so they serve in B if they do in A. The new nodes cannot tell B
from a run in which the old machines were scrapped, so they serve too. Either no directory may ever go on from its survivors, or no cluster may ever
outgrow a dead node. The first would take `--trust-disk` from every cluster of five nodes, and from every cluster that is moved by copying its disks.

The second case needs no forgotten node. Let the nodes Q be a majority of some range, unknown to the survivors, and let the operator declare them gone.

- In run A they were destroyed.
- In run B they are only cut off.
- In run C they are cut off, and the operator does nothing.

The survivors cannot tell A from B, and Q cannot tell B from C, in which it is a majority and must serve. So both serve in B, unless the survivors refuse in A. Refusing the order to decommission
would not do: starting empty nodes under the ids of Q says the same thing, and every recovery from survivors begins with that.

## Test

`crates/testing/sim/tests/survivors.rs`, above all
`a_range_that_went_back_gives_up_the_keys_that_a_newer_range_serves`, `a_range_that_went_back_never_serves_beside_one_on_forgotten_nodes`,
`a_range_that_went_back_waits_for_a_member_that_is_cut_off_with_forgotten_nodes` and
`a_range_on_forgotten_nodes_stays_closed_when_they_return`. What is still open is
`known_issue_17_decommissioned_disks_never_serve_beside_nodes_that_they_do_not_know` and
`known_issue_17_a_range_that_went_back_never_serves_beside_nodes_that_were_declared_gone`.

## Cost

Going on from the survivors takes a few seconds longer, and needs every node to be
up or decommissioned. In two cells whose ranges moved while the survivors were behind, it often ends in a
refusal, or with a range that has no replica left, and a backup must be restored. Two log commands, a flag in a range's state, a row of the directory and fields in reports are new.

While a node that had a replica of the directory is down and not decommissioned, later nodes get at most two of a range's five votes. So a new
cell is not filled, and a third dead voter is not replaced by a new node, until the operator acts. `status` says so. With every node up, the wait is a second or two.

## Tried and failed

Only reasoned about: having the roll call wait for every seed, which helps only if the forgotten nodes are seeds; and having no range serve
without the directory, which breaks a promise, and does not help once the directory has moved too.

Giving late nodes no vote at all was tried, and taken out again. It refuses the moves with which the second case's test begins. But no new node could then replace a dead voter that had a replica of the directory, until the
operator decommissions that one, which is how the first case begins. And by the argument above, three silent nodes would still do what one does now.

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

That sweep is now `crates/testing/sim/tests/recoveries.rs`, with the second cell up, down, cut off or unknown. Its failures were this bug and bugs
[119](bug-119-two-histories-mix.md), [120](bug-120-revived-below-lost-tenures.md), [121](bug-121-two-directories.md) and [122](bug-122-no-reason-for-a-closed-range.md).
Before their fixes, 16 of 120 runs failed. After them none of 1,200 did: 1,041 ended with a whole cluster, and `status` explained the other 159.

Two holes were then found in the treatment of nodes that are leaving. In each, two leases on one account overlapped, though the operator had told no untruth.

- A node that had joined late stopped counting as late once it was decommissioned, so a third such node got a vote. It now counts until it has left:
  `forgotten_nodes_get_no_majority_while_some_of_them_are_leaving`.
- The roll call skipped a silent node that had been decommissioned while it was up, and still voted. It now skips only a node that has no replica left, or
  that was down when the order was given: `a_range_that_went_back_waits_for_a_member_that_was_up_and_leaving`. If such a node is gone, the order must be repeated.

The black-box suite's four *survivors* scenarios passed on real nodes. They used to pass if the cluster stayed closed, too, and no longer do.
After these fixes, 200 more random recoveries broke no check, nor did 300 that also decommissioned nodes and killed new leaders. One of those showed
[bug 128](bug-128-leaderless-newer-directory.md). On real nodes, a cluster grew from one node to five, lost one, and gained five more. Decommissioning three of
the first stopped at two new votes, with the reason in `status`, and finished within seconds of the dead node's being decommissioned.

## Attempts to break the new name

In four recovered labs, a lost node was started on its old disk. It exited each time.
