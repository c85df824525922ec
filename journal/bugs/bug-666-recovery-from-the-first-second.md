# Bug 666: a recovery from a cluster's first second lets clients into a part of an import

Found by: the fixer of [bug 665](bug-665-recovery-loses-the-import-row.md), by reading, and then staged by a tester. Both are models. It is open.

## How it shows

Two of six nodes are killed as soon as a new cluster serves. An import has opened some accounts when the other three nodes that have its row are lost. The sixth keeps the accounts.
The recovery calls its cut an estimate, finds nothing torn, and opens. A client's retry of a transfer that the old cluster had declined is then paid.

That happened in all six runs, three on a debug build and three on a release build. When the two nodes died three seconds later, clients stayed shut out, in all three runs.

## Cause

A leader first logs a closed timestamp a second after it begins to lead. A log that has none is taken for one of format 9, so the plan estimates its cut, about ten seconds before the log's end.
That is before the books began. The gate passes over such a cut, since books of format 9 can have one too, and those never had the row. So it takes the books for unclaimed, and gives them to the first client that writes.

## Until it is fixed

If a recovery has caught an import unfinished and calls its cut an estimate, keep applications away, and begin the import again with an empty cluster.

## Options

None of these has been built.

| | |
|---|---|
| Have the gate count every cut | It would also shut young books of format 9 for good, though nothing was imported |
| Log the first closed timestamp at once | It only narrows the window, since a survivor can have the first entry and lack the second |
| Record which release began the books | It is exact, but adds a field to the range's state, the history and the manifest |
| **Give a new log a closed timestamp from its beginning** | The best. It needs no new field, and only logs of format 9 are then ever estimated |

For the last, `RangeState::open` would set `closed` when it first sets `founded`, to the latest moment at which nothing can be stamped. The gate must count a cut at that moment, and its present test then finds the row lost.
Every replica must apply that entry alike, so the change needs a new format once this one is released.

A survivor can also have the range and lack even its first tenure. The plan should then take the beginning, and so the cut, from the other survivors. That case was not staged.

## Test

`tests/faults/imports/recovery_from_the_first_second.py`, which is expected to fail.
