# Bug 7: `init` on two replaced disks lost a commit

## How it showed

Two of five disks were replaced, and `tallydb init` was run on them. They passed for the founders' own stores, and
elected a leader with two nodes that lagged.

## Cause

Every founder has the same store id, and nothing told a second `init` from the first.

## Fix

A store from `init` has no [cluster id](bug-06-name-used-twice.md), so no founded node takes its Raft messages. It may
take the id, and keep its founder's place, only from a node that holds one of its random marks from before the founding.
Otherwise it empties itself, and joins as any new disk does.

## Test

`two_disks_that_are_initialised_again_make_no_majority`, `a_lone_founder_that_is_initialised_again_joins_its_cluster`,
`four_founders_of_five_are_enough_and_the_fifth_joins_them`, and the simulator's fault `SecondInit`.

## Cost

A founder that starts after the others have served restarts itself once, and until it has caught up
counts as a lost disk. A lone founder that is initialised again, and
hears from nobody in its first second, founds a second, empty cluster, which the first refuses.

## Tried and failed

On paper, random ids for founders in the first store tables. No founder can know the others' without every founder being
present, and four of five must be enough.

At first any founded node could send a founder away. In one random run a node that had just been emptied did so, to a founder
that the others knew, which made three lost disks: `a_founder_that_missed_the_founding_is_not_emptied_on_the_word_of_an_empty_node`.

## Still open

Founders that are initialised again, are enough to elect a leader, and hear from no node of their cluster, found a second one. To them that is
exactly a first founding, which must succeed. The first cluster loses nothing, but a client that reaches the second finds empty books.
`known_issue_07_a_founder_that_is_initialised_again_leads_nothing_while_it_is_cut_off` is expected to fail.

## Attempts to break it

600 random runs with little but faults of stores, crashes, cuts, splits and moves found nothing.
