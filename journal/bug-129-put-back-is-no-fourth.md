# Bug 129: four nodes of five refuse, if one was put back and another has restarted

## How it showed

The black-box scenarios *rollback* and *rewind* failed `recovers`. Three nodes commit alone, and die. One returns on an old copy and one on its own disk, and the
third stays down. Commit 4ba760e then served. Now every range refuses until the third is back, on its own disk or on an empty one. Nothing is lost.

## Cause

A fix of [bug 8](bug-08-rolled-back-volumes.md) made a store that is known to have been put back no extra voter. The four cannot tell this from two rollbacks of which only
one shows, and there serving lost a commit. That was worse, so the fix stays.

## Still open

A narrower rule has not been tried. In these scenarios the lagging nodes have heard from the old node since its copy was made, or it has noticed the copy by itself. In the
loss, only the other rolled-back node gave it away. Refusing just in that case would serve here, and leave bug 8 open for two snapshots that lie on either side of the lagging nodes' last contact.

## Test

`known_issue_129_four_nodes_serve_though_one_was_put_back_and_another_has_restarted` is expected to fail. So are the scenarios *rollback*, *rewind*, *moved-back*
and *features-disk* of `make conformance`, which share that step.

## Tried and failed

For a while the step brought the third node back, empty, before it asked for service. All four scenarios then passed. But the old step was not wrong, and the new one was less strict, so the old one is back.
