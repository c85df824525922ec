# Bug 299: running step 6 of "A lost majority" again took the new cluster's majority away

Found by: a tester of operators' procedures (a model).

## How it showed

The page says that any step can be run again. The second run of step 6 moved the data dirs of the three running replacements away, and every read was `unavailable`.

## Cause

The step moved a lost node's data dir whenever there was one, whichever cluster it was of.

## Fix

It leaves a data dir whose `identity` has the new name. It also never moves one into the folder that an earlier run made.

## Test

`tests/runbook/lost-majority.sh` gives every step twice, and lets the nodes open their disks in between.

## Cost

None.
