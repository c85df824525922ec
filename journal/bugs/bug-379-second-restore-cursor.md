# Bug 379: after a second restore, `history_changed` named a wrong cursor

Found by: a tester of the admitted limits (a model). 05fafd51 had it.

## How it showed

Books were restored to an early moment, and then again to a later one. A consumer of the first restore was told to go on from the later moment, and so missed 10 of 11 transfers.

## Cause

A cursor in a gap was taken for the parent's, though it had none of the parent's marks.

## Fix

The error gives one cursor to go on from only if the mark is known. Otherwise it says what the parent shares, and that another restore shares only the earlier of the two moments. It cannot give the sibling's, since a restore writes nothing that the next could read.

## Test

`tests/faults/backups/second_restore_cursor.py`, which failed without the fix. Its consumer begins again if it is given no one cursor.

## Cost

None.

## A sibling's full page

A later tester (a model) found that the dense mark of a parent's sibling passed for the parent's, since it only counts generations. Now only the first cluster's dense mark is trusted (`tests/faults/backups/niece_cursor.py`).
