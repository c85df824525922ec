# Bug 123: the list of ranges left out a voter that was being replaced

Found by: the black-box suite.

## How it showed

In the black-box scenario *silent-node*, a dead node's replicas were rebuilt. As soon as no range listed that node, two other zones were
killed. Three of each range's five listed voters were up, yet one range served nothing. No data was lost.

## Cause

Voters change through joint consensus, in which the old set and the new each need a majority. `replicas` is documented as "the nodes that
vote", but `crates/io/client/src/admin.rs` gave only the new set. That lasted for one commit, unless the range loses its majority just then.

## Fix

The list has every node of either set. So `status` counts a leaving voter that is silent, and `range verify` compares it too. The advice on a lost majority
judges each set by itself, and the check of zones judges the new one.

## Test

`status_counts_a_voter_that_is_leaving_until_it_has_left`, and `tests/faults/unlisted_voter.py` on real nodes. That slows the disks, so that the joint configuration lasts.

## Cost

For a moment at the end of a move, a range of five lists six replicas.

## Attempts to break it

Both tests were run again, and the unit test fails without the fix. A move is done only once the old voter is in neither set, so a list that follows a move has five replicas.
