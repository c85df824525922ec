# Bug 701: a sealed source refused two reads of the past

Found by: a tester (a model), on real processes.

## How it showed

An audit of the past by groups and business date was `fenced`, and so was the look-up of a committed transfer by its reference.

## Cause

Each reads something as of the present. The audit scans the corrections to format 9's dated entries, which are written later than what they correct. The look-up reads the reference's row.

## Fix

Scans of the corrections pass the seal, as the reads of their marks did. That also covers the dates of entries, and the dated balance of an account that has corrections.
A reference is looked up as of the seal, as a name is. One that is free there is still `fenced`, since the successor may take it.

## Test

`tests/faults/backups/handover.py reads`.
