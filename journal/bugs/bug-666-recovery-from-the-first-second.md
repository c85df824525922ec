# Bug 666: a recovery from a cluster's first second lets clients into a part of an import

Found by: the fixer of [bug 665](bug-665-recovery-loses-the-import-row.md), by reading, and then staged by a tester. Both are models.

## How it shows

Two of six nodes are killed as soon as a new cluster serves. An import has opened some accounts when the other three nodes that have its row are lost. The sixth keeps the accounts.
The recovery calls its cut an estimate, finds nothing torn, and opens. A client's retry of a transfer that the old cluster had declined is then paid.

That happened in all six runs, three on a debug build and three on a release build. When the two nodes died three seconds later, clients stayed shut out, in all three runs.

## Cause

A leader first logs a closed timestamp a second after it begins to lead. A log that has none is taken for one of format 9, so the plan estimates its cut, about ten seconds before the log's end.
That is before the books began. The gate passes over such a cut, since books of format 9 can have one too, and those never had the row. So it takes the books for unclaimed, and gives them to the first client that writes.

## Options

| | |
|---|---|
| Have the gate count every cut | It would also shut young books of format 9 for good, though nothing was imported |
| Log the first closed timestamp at once | It only narrows the window, since a survivor can have the first entry and lack the second |
| Record which release began the books | It is exact, but adds a field to the range's state, the history and the manifest |
| Give a new log a closed timestamp from its beginning | This was first thought the best. But it changes how logs apply, so it needs a format, and does nothing for disks of format 13 |
| **Let no cut lie before the beginning** | Chosen. Only the plan changes |

## Fix

Nothing is stamped before the books began. So a moment before that becomes exactly the beginning, and is no estimate. The gate's test then finds the row lost.
Any surviving data range tells the beginning, so one that missed even its first tenure takes it from the others.

Books of format 9 are left as they were. Their cluster's id tells them apart, since it is no hash of its name. So are restored books, whose restore has left a cut already.

## Cost

None, but that [young books which have lost their row](bug-665-recovery-loses-the-import-row.md) now stay shut in this case too.

## Tests

`no_cut_lies_before_the_books_began_unless_they_may_be_of_format_9`, and `tests/faults/imports/recovery_from_the_first_second.py`.
