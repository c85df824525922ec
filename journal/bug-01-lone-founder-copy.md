# Bug 1: one old copy of a lone founder started a second cluster

## How it showed

A cluster grew from one node, which was then put back from a copy made while it was alone. It served beside the real
cluster, and the same money was spent twice.

## Cause

In the copy's state the node was the only voter, and raft-rs elects a lone voter without any vote being counted, so the
quorum rule was never asked.

## Fix

A lone voter campaigns only on a store that its range has admitted, or with `--trust-disk`. A rolled-back or moved-back
volume passes for that store, so it is [told by its peers](bug-08-rolled-back-volumes.md). It may have served by then,
so its store is set aside, and not caught up.

## Test

`an_old_copy_of_a_lone_founder_leads_nothing_while_it_is_cut_off`,
`a_lone_founders_volume_that_is_rolled_back_or_moved_back_is_told_so`, the simulator's fault `LoneCopy`, and the model's
`stores_that_have_forgotten_lose_a_commit_if_they_make_a_majority_even_alone`.

## Cost

A cluster of one node needs `--trust-disk` once after its files are copied, and refuses while `--restored` is on.
`tallydb dev` can still be copied. A lone founder's *volume* that is rolled back without `--restored`, and that no peer
reaches, still serves: it is exactly a cluster of one that has restarted.

## Still open

That rolled-back volume. Nothing on it, and no message, differs from a restart, so only a witness outside the cluster could tell.
`known_issue_01_a_lone_founders_volume_that_is_rolled_back_leads_nothing_while_it_is_cut_off` is expected to fail.

## Attempts to break it

A real lone node under load refused on a copy that was 0.2 s old, and served again on its own files. It also served after its data dir was renamed.
