# Bug 139: a second cluster that was founded on slow clocks was never stopped

Found by: a reading of the code.

**Fixed** by [one name, one history](../one-name-one-history.md). No two clusters that `init` founds have one name, so none needs to stop another, and the rule that did so is gone. Two namesakes from release 0.1.0 still refuse each other by their ids.
Test: `a_second_cluster_whose_seeds_name_a_node_of_the_first_does_not_stop_it`.

The rest of this entry is from before that. The tests that it names went with the mechanisms.

## How it showed

By reading, and then in the simulator: a lone founder was initialised again on a clock that was an hour slow, and its new cluster got a lower id than the first.
The handshake stopped only the cluster with the higher id, so the second would have served its empty books for good, even once the first reached it.

## Cause

A cluster's id is the time of its founding, by its own clocks, and the handshake took that for its age.

## The first fix

A node that is serving now exits when another cluster of its name calls on it with a quorum, whichever id is lower. That also stops a node of an earlier cluster of one, which
serves by itself, at an address that a new cluster counts on.

## Test

`a_second_cluster_that_serves_stops_though_it_was_founded_on_slow_clocks`, of the handshake. `a_second_cluster_that_is_founded_on_a_slow_clock_looks_older_than_the_first` shows how such ids come about.

## Cost

If a disk of the first cluster is started at an address that a serving second cluster counts on, that node may exit too. It keeps its data.

## Attempts to break it

A mistake can stop the wrong cluster. One node of a second cluster was given the first cluster's `seeds`. Whenever one of its peers was down, it tried that
peer's id at the seed's address. A rolling restart of the second cluster so stopped three of the first cluster's five real nodes.

After the change below was undone, a lone founder that was initialised again exited within 0.1 s: on a slow clock, at a new address, with both and with neither.
Wrong `seeds` in a second cluster of three stopped two of the first cluster's three nodes.

## Tried and failed

For a while, a serving node ignored a younger cluster that called on it only by a seed's address, and the same run stopped no node. But a tester then initialised a lone founder again
on a slow clock, at a new address behind its seed's name. It is called in just that way, and it [served empty books](bug-07-second-init.md) for good, in three runs of three. That is worse, so the change was undone.
`a_second_cluster_that_serves_stops_though_it_was_founded_on_slow_clocks` dials by a seed's address, and fails with that change.

## What that left open

A second cluster of the same name, whose `seeds` name a node of the first, stops that node if it calls on it. The node keeps its data.
`known_issue_139_a_second_cluster_whose_seeds_name_a_node_of_the_first_does_not_stop_it` and `known_issue_139_a_second_cluster_with_slow_clocks_and_wrong_seeds_stops_nobody` are expected to fail.

No fix is possible that also keeps [a second cluster from serving for good](bug-07-second-init.md#what-that-left-open). Take two executions, with clusters X and Y of one name.

| | X must not stop | X must stop |
|---|---|---|
| At noon | X is founded | Y is founded, on clocks that are an hour fast |
| At one | Y is founded | X is founded by a mistaken `init`, on clocks that are an hour slow |
| Later | The clocks are right. Y's `seeds` name an address of X, and Y calls on it with a quorum | The same |

If the nodes are stopped while the clocks are set right, each cluster has the same id, disks and configuration in both, and gets the same messages. So X's node does the same in both.
If it serves on, the second execution's clients are told of empty books for good. If it exits, the first loses a node until the `seeds` are corrected, and no data. So it exits.

Three narrower rules were weighed, and none was built. Each lets some second cluster serve that is stopped today:

- **Spare a node whose own cluster has a live member with the caller's id.** New machines that join the second cluster under the old ids have just that.
- **Call only on a seed's address that has once answered as the caller's own cluster.** That misses a founder which is initialised again at a new address, when the `seeds` are changed to name it.
- **Compare the clusters' ages, and not their ids.** A node's running time shows that its cluster is at least so old. Only a clock can show that the caller's is younger.
