# Bug 168: an absorbed range that still had a leader kept its successor from getting one

Found by: the simulator's seeds.

## How it showed

Plain seed 9404928 never settled. A range was absorbed, and the merged range split again at once. Nothing was lost, but the right half had no leader for good.

## Cause

A majority of the absorbed range's replicas had missed the end of the merge, and kept a leader. That leader could learn the decision only from the range that now had its keys.
That range needed the vote of one of those nodes, and offered it a rescue. But since [bug 144](bug-144-earlier-try-takes-over.md)'s fix, a rescue replaced no replica that had a leader.

## Fix

A rescue may also replace a replica that has been offered for a merge, and knows of no refusal (`node/install.rs`). It must still fit the newer range's ancestry.

## Test

`a_rescue_replaces_an_absorbed_replica_that_still_has_a_leader`.

## Cost

While a real range waits for the decision on a merge, its leader no longer protects it from a disk that is left from a rehearsal. Only the ancestry does.

## Attempts to break it

On nine real nodes under load, three voters of a range were cut off as it was absorbed. The merged range then split and moved, and one or two more nodes were killed. In both rounds it served once the network was mended,
and all 735 acknowledged transfers were there. But two of the three had dropped their replicas before that, so these runs did not reach the new rule.
