# Bug 106: a range whose replicas are all damaged is not repaired

## How it showed

In the simulator, each of three replicas had one bad page. Every record could be read on some node, but a minute later all three were still damaged.

## Cause

The unit of repair is a whole snapshot ([bug 11](bug-11-one-bad-bit-costs-a-store.md)), and no replica can read one.

## Still open

Nothing is given up, and the replicas take turns to serve what they can read. A fix would put a snapshot together from several
replicas' pieces, all as of one index. It has not been tried.

## Test

`known_issue_106_replicas_that_are_damaged_in_different_pages_repair_each_other`.

## Cost

None.
