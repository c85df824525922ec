# Bug 299: running step 6 of "A lost majority" again took the new cluster's majority away

Found by: a tester of operators' procedures (a model).

## How it showed

The page says that any step can be run again. The second run of step 6 moved the data dirs of the three running replacements away, and every read was `unavailable`.

## Cause

The step moved a lost node's data dir whenever there was one, whichever cluster it was of.

## Fix

It leaves a data dir whose `identity` has the new name. It also never moves one into the folder that an earlier run made.
The test then showed that the backup under "If it stays shut" could not be repeated either, after a success or an interruption. Each try now has its own folder.

## Test

`tests/runbook/lost-majority.sh` gives every step twice, and lets the nodes open their disks in between.

## Cost

None.
