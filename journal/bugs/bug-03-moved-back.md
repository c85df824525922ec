# Bug 3: two data dirs that were moved back lost commits

Found by: the audit of 4ba760e.

## How it showed

Two nodes ran for a while on other data dirs, and later on their old ones, while a third was down. They elected a leader
with two nodes that lagged.

## Cause

A store compared itself with the store table on that same old disk.

## Fix

As for [bug 2](bug-02-replaced-process.md). A store that learns of its successor before it has been ready restarts with
a new id, and is caught up.

## Test

`two_disks_that_are_moved_back_make_no_majority`, and the simulator's fault `MovedBack`.

## Cost

One more restart, which the node makes by itself.

## Attempts to break it

A store that had been admitted, but replaced before it was ever *ready*, took its successor for its predecessor, and so was not
told when it was moved back. Only the receivers' store tables stopped it. A store now does that only until a leader has vouched
for it: `two_disks_that_were_admitted_but_never_ready_are_told_that_they_were_moved_back`.
