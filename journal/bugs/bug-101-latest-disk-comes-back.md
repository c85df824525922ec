# Bug 101: a node that had been tried on an old copy never recovered on its latest disk

Found by: the black-box suite.

## How it showed

Three nodes of five were put back from copies, and the range rightly refused. One of them then got its latest disk back, and the range
still refused, for good. The black-box scenario `three-old-disks` found it. It came with the fix of [bug 8](bug-08-rolled-back-volumes.md).

## Cause

Peers kept the marks of every run. The copy had got a new store id, so the latest disk passed for one that had been replaced, and gave up its own id.

## Fix

Peers keep a run's marks only once a leader has vouched for one of its replicas. Until then the run has acknowledged nothing.

## Test

`three_copies_make_no_majority_until_one_node_has_its_latest_disk_back`, and `three-old-disks`.

## Cost

If *another* range had a leader and vouched for the copy, the copy may have acknowledged entries there. The latest disk then counts as
lost, and the range that waits for it needs `--trust-disk` on that disk.

## Attempts to break it

On one, three and five real nodes under load, a majority ran on copies for eight seconds and got its latest disks back. Each cluster recovered, and no
balance was wrong.
