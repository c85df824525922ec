# Bug 378: a hold that runs out between two imports cannot get its capture (open)

Found by: a tester of the operator's tools (a model). 05fafd51 has it.

## How it showed

A hold was in force at a first import. The old cluster then captured it in time, but it ran out in the new one before the last export came. That import stopped with `hold_expired` on every run.

## Cause

An import cannot know that another will follow, so it gives each hold its true expiry, and nothing revived a hold.

## What was fixed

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

`tests/faults/imports/import_last_export_after_expiry.py` requires the second import to bring the capture, and is expected to fail.
`import_refuses_expired_hold.py` requires the refusal with nothing written, and that the advised way brings the capture.
Also `a_line_whose_hold_has_run_out_since_an_earlier_import_refuses_the_file`, and the tests in `crates/tallydb/tests/ports/moving_in/lives.rs`.

## Cost

A second import makes up to two more adjustments for each hold that it goes on with, and one more each time that it is resumed. If it stops, those holds last 30 days unless it is run again. Neither that nor the look-ups were measured.
