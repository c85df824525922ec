# Bug 129: four nodes of five refuse, if one was put back and another has restarted

Found by: the black-box suite.

## How it showed

The black-box scenarios *rollback* and *rewind* failed `recovers`. Three nodes commit alone, and die. One returns on an old copy and one on its own disk, and the
third stays down. Commit 4ba760e then served. Now every range refuses until the third is back, on its own disk or on an empty one. Nothing is lost.

Service is owed there. The documents of 4ba760e take "any fourth" voter, tolerate one rolled-back node at a time, and say that a range serves again when four of its five are up.

## Cause

A fix of [bug 8](bug-08-rolled-back-volumes.md) made a store that is known to have been put back no extra voter, since whoever put it back may have put back
another node's, which need not show. But that holds only for a snapshot of a volume. The scenarios put back a copy of files, or a disk that had been replaced, and those show on any node.

## Fix

A store that its copy guard gives away, or that learns of its successor, is now as good an extra voter as an empty one. Any other store that has forgotten is still none.

## Test

`four_nodes_serve_though_one_is_on_a_copy_of_its_files_and_another_has_restarted`,
`four_nodes_serve_though_one_is_on_a_disk_that_was_replaced_and_another_has_restarted`, and the scenarios *rollback*, *rewind*, *moved-back* and *features-disk*.

## Cost

Bug 8 is open in one more case: such a store beside a volume that nobody can contradict. [Its entry](bug-08-rolled-back-volumes.md#a-copy-of-files-beside-a-volume) shows that no rule can serve here and refuse there.

## The rest, and its fix

The four still refused if the old node's whole volume was rolled back. Emptying that node, or bringing back the fifth, ended the wait.

They could not tell it from two volumes that were rolled back, of which only one shows, and there serving loses a commit. That is worse, so the refusal stayed. Serving only if
the lagging nodes can prove the rollback would not be safe either: of two snapshots that are taken in turn, they may have a later mark of the first, and none yet of the second.

[Boot tokens](../boot-tokens.md) closed it, and there is no extra voter any more. The node that restarted proves its disk, so it and the two that lag are a majority:
`four_nodes_serve_though_one_was_put_back_and_another_has_restarted`. If its machine rebooted, the wait for all five is the rule, and no bug.

## Tried and failed

For a while the step brought the third node back, empty, before it asked for service. All four scenarios then passed. But the old step was not wrong, and the new one was less strict, so the old one is back.

## Attempts to break it

Restarts beside disks that were put back were tried on real processes: see [boot-tokens.md](../boot-tokens.md#attempts-to-break-it).
