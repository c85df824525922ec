# Bug 1018: after a recovery, the same export could not be imported again

Found by: a tester of suspected faults (a model).

## How it showed

A client had extended an imported hold, and a recovery's gap then covered the import's end. The import had to be run again, and stopped at that hold, with an error about a field `at`.

## Cause

It read the hold as of its line's timestamp, which lay in the gap. Only a client that names its history may read there.

## Fix

The import takes every such moment from these very books, so it names their history for all its requests. It costs nothing.

## Test

`tests/faults/imports/import_again_meets_the_gap.py`.
