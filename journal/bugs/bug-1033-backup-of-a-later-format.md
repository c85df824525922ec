# Bug 1033: before the finalization, a backup could be marked with the new format

Found by: a tester of growth and upgrades (a model), on real processes.

## How it showed

The command was of the next release, and the directory had no majority as one layer ended. That layer was marked with the next format, so the release that the cluster ran refused the whole chain.

## Cause

If the directory did not answer in 800 ms, the command took its own newest format.

## Fix

Once a backup's data is copied, the command asks the nodes which format they have pinned, and fails if none answers. Every node pins a format before any uses it, so a finalization in the middle of `--follow` raises the next mark.

One node's word is not enough: one that has lost its disk states its oldest format until it hears from the directory. So the mark is no lower than the directory's active format, and without the directory it is the highest that any of the asked nodes states.
The format that a session stated when it was opened would have been stale.

## Cost

One more round trip for each backup, and up to a connection's time-out while both the directory and a node are silent. The mark can still be too low if the directory is silent, and the only nodes that the command reaches have just lost their disks.

## Test

`without_the_directory_the_pinned_format_is_the_highest_that_a_node_has_just_stated` in `crates/io/client/tests/client/streams.rs`.
