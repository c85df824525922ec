# Bug 139: a second cluster that was founded on slow clocks was never stopped

## How it showed

By reading, and then in the simulator: a lone founder was initialised again on a clock that was an hour slow, and its new cluster got a lower id than the first.
The handshake stopped only the cluster with the higher id, so the second would have served its empty books for good, even once the first reached it.

## Cause

A cluster's id is the time of its founding, by its own clocks, and the handshake took that for its age.

## Fix

A node that is serving now exits when another cluster of its name calls on it with a quorum, whichever id is lower. That also stops a node of an earlier cluster of one, which
serves by itself, at an address that a new cluster counts on.

## Test

`a_second_cluster_that_serves_stops_though_it_was_founded_on_slow_clocks`, of the handshake. `a_second_cluster_that_is_founded_on_a_slow_clock_looks_older_than_the_first` shows how such ids come about.

## Cost

If a disk of the first cluster is started at an address that a serving second cluster counts on, that node may exit too. It keeps its data.
