# Bug 330: some malformed lines were noticed only after part of the file was in

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

A capture's date in the wrong unit, a negative credit limit, metadata that was too long and a forced hold each stopped the import halfway.

## Cause

Those lines were read into plain structs, which the client checked only when it sent them.

## Fix

The first pass runs the ledger's own checks on every kind of line. It builds each capture and adjustment against its hold.

## Test

`a_malformed_line_of_any_kind_is_noticed_before_anything_is_written`.

## Cost

None beyond that of bug 258.
