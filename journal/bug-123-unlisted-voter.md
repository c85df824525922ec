# Bug 123: the list of ranges leaves out a voter that is being replaced

## How it showed

In the black-box scenario *silent-node*, a dead node's replicas were rebuilt. As soon as no range listed that node, two other zones were
killed. Three of each range's five listed voters were up, yet one range served nothing. No data was lost.

## Cause

Voters change through joint consensus, in which the old set and the new each need a majority. `replicas` is documented as "the nodes that
vote", but `crates/io/client/src/admin.rs` gives only the new set. That lasts for one commit, unless the range loses its majority just then.

## Still open

Listing the outgoing voter too should fix it, and has not been tried. The answer to `range move` comes only after the change has ended.

## Test

`tests/faults/unlisted_voter.py`, which is expected to fail. It slows the disks, so that the joint configuration lasts.
