# Bug 6: one node of an earlier cluster took over a new one of the same name

Found by: the audit of 4ba760e.

## How it showed

A cluster was founded again with one machine not wiped. That node had higher terms, and its history replaced the new
cluster's.

## Cause

Nodes compared only the cluster's name.

## Fix

A cluster has an id: the timestamp, to the nanosecond, at which its directory first served. The directory's log already
agreed on it. Stores keep it for good, frames and hellos carry it, and different ids refuse each other. No other range
elects a leader before it is known. See [founding](../../docs/contributors/lost-disks.md#founding).

## Test

`a_node_of_an_earlier_cluster_with_the_same_name_does_no_harm`, `a_node_of_an_earlier_cluster_that_is_there_from_the_start_prevents_a_founding`,
`clusters_of_one_name_refuse_each_other_even_on_a_connection_from_before_they_knew`.

## Cost

Founding takes one more election, and remakes the founders' connections once. If an old node is up *during* the
founding, the new founders join the old cluster as empty stores, and it refuses for want of a majority.

## Attempts to break it

On five real nodes under load, one and then two nodes came back on the disks of an earlier cluster of the same name, and came up first after every node was killed.
They never became ready and stopped nobody. Once they were emptied, no balance was wrong. With the old node as the fifth founder,
the other four waited for it, and then all five refused.
