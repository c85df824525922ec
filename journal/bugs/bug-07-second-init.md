# Bug 7: `init` on two replaced disks lost a commit

Found by: the audit of 4ba760e.

**Fixed** by [one name, one history](../one-name-one-history.md). `init` draws the name, and refuses a file that has one. So the two executions of the proof below no longer have the same configurations.
Tests: `a_second_init_founds_nothing_though_every_disk_is_empty` and `a_second_init_draws_another_name_whose_store_never_starts_in_the_first_cluster`.

The rest of this entry is from before that. The tests that it names went with the mechanisms.

## How it showed

Two of five disks were replaced, and `tallydb init` was run on them. They passed for the founders' own stores, and
elected a leader with two nodes that lagged.

## Cause

Every founder has the same store id, and nothing told a second `init` from the first.

## The first fix

A store from `init` has no [cluster id](bug-06-name-used-twice.md), so no founded node takes its Raft messages. It may
take the id, and keep its founder's place, only if every other founder has told it that there was no cluster yet. Otherwise it
empties itself, and joins as any new disk does. A [founding](../../docs/contributors/lost-disks.md#founding) needs every founder, so one that still has its
disk prevents a second. If a second cluster is founded all the same, its nodes exit once the first calls on them with a quorum.

## Test

`two_disks_that_are_initialised_again_make_no_majority`, `a_lone_founder_that_is_initialised_again_joins_its_cluster`,
`four_founders_that_are_initialised_again_found_nothing_while_the_fifth_is_down`,
`three_founders_that_are_initialised_again_found_nothing_with_two_that_missed_the_founding`,
`a_second_cluster_stops_once_the_first_calls_on_it_with_a_quorum`, and the simulator's fault `SecondInit`.

## Cost

Every founder must be up, once, before a new cluster serves. A cluster that takes over the name, ids and addresses of one that is still serving stops.

## Tried and failed

At first four founders of five were enough, and a founder kept its place only if a peer held one of its marks. Then four that were initialised again founded a second cluster while
the fifth was down, and a founder that was merely late counted as a lost disk ([bug 113](bug-113-late-founder.md)).

## What that left open

If every founder has lost its disk, `init` is run again, and no other node reaches them, they found a second cluster. The first loses nothing,
but a client of the second finds empty books, and what it commits there is not in the first.
`known_issue_07_a_founder_that_is_initialised_again_leads_nothing_while_it_is_cut_off` is expected to fail.

No fix is possible. Take two executions.

| | Harmless | Harmful |
|---|---|---|
| Before t | Nothing | The seeds found a cluster, and other nodes join it |
| At t | Each seed gets an empty disk, `init` and a start | The same, and the seeds are cut off from the other nodes |

From t on, the seeds have the same disks, configurations and clocks in both, and get messages only from each other. They know of no other node to ask. So they
do the same in both. The first is the only way in which any cluster begins, so they must serve. The executions first differ when a node of the
first cluster calls. If that node has no quorum, it is still just what a machine that was not wiped looks like, and that [must not stop](bug-06-name-used-twice.md) a new cluster.

## Attempts to break it

600 random runs with little but faults of stores, crashes, cuts, splits and moves found nothing.

A real founder of a cluster that had grown to three was initialised again while the others were frozen. It served, and exited 0.1 s after they woke. It exited within 0.3 s of each of three
more starts, and took no write. Emptied, it rejoined, and no balance was wrong. A hello is acted on only after its certificate is checked, so on a secure cluster only a node can stop another.
A second cluster that was founded on slow clocks was never stopped. That is [bug 139](bug-139-second-cluster-on-slow-clocks.md).
