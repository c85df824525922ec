# Bug 378: a hold that runs out between two imports cannot get its capture

Found by: a tester of the operator's tools (a model). 05fafd51 has it.

## How it showed

A hold was in force at a first import. The old cluster then captured it in time, but it ran out in the new one before the last export came. That import stopped with `hold_expired` on every run.

## Cause

An import cannot know that another will follow, so it gives each hold its true expiry, and nothing revived a hold.

## Fix

A cluster takes [one export](../sealed-export.md), and a hold's lines must be in one file. A later export is refused before any write, whether or not its holds have run out. The layers of a backup bring later changes over.

## An earlier, partial fix, now deleted

The first pass looks up the hold of each capture, adjustment and void, unless the cluster is blank. If a line is still to come and its hold has expired, the file is refused before anything is written.
The advice is to import one whole export into an empty cluster. That is the only way in which such a capture comes over.

An imported hold that is still in force, with under 30 days left, gets a provisional life again before any line is sent. One that runs out just before that stops the import there. Its last line sets the true expiry, which is in the
[record of that write](bug-376-import-retry-false-expiry.md) if the file does not have it.

## Built and withdrawn: renewing the hold

A new action set an expired hold's reservation aside again, judged as a debit, and only for an admin's import. The reservation kept its first timestamp, so captures, lists and the feed needed no change. The capture then came over.
But a hold could be `expired`, and later `captured`. A merchant who had been told the first might have charged again. That weakens the promise that nothing commits after an expiry, so it was taken out.

| Also weighed | Why not |
|---|---|
| Pay the capture as a plain transfer | The hold would stay `expired`, and the capture's retry would say so, though the money had moved. A merchant would charge again |
| Leave all holds provisional until a last import | One that forgot to say that it was the last would keep money held for 30 days |

## Test

`tests/faults/imports/import_last_export_after_expiry.py` used to require the second import to bring the capture. It now requires a refusal with nothing written, before and after the hold's expiry, and the capture by a backup's layer
and by an export into an empty cluster. `a_later_export_is_refused_whatever_its_holds_and_a_backups_layer_brings_the_capture` does the same in `make test`, and
`a_file_that_goes_on_with_an_earlier_files_hold_is_refused_whether_or_not_that_has_run_out` has files of the user's own.

## Cost

Users can no longer import a later export.
