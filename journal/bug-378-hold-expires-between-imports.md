# Bug 378: a hold that runs out between two imports cannot get its capture (open)

Found by: a tester of the operator's tools (a model). 05fafd51 has it.

## How it showed

A hold was in force at a first import. The old cluster then captured it in time, but it ran out in the new one before the last export came. That import stops with `hold_expired` on every run. The old books are intact.

## Cause

An import cannot know that another will follow, so it gives each hold its true expiry, and nothing revives a hold.

## What was tried

These were weighed, and none was built:

| Option | Why not |
|---|---|
| Pay the capture as a plain transfer | The hold would stay `expired`, and the capture's retry would say so, though the money had moved. A merchant would charge again |
| Revive the hold | A reservation is known by the timestamp of its hold, which every later step quotes. A second one needs a new stored type. Other lines may also have spent the money |
| Leave all holds provisional until a last import | One that forgot to say that it was the last would keep money held for 30 days |

What was built is a refusal before anything is written. Unless the cluster is blank, the first pass looks up the hold of each capture, adjustment and void, and says to import one whole export into an empty cluster.
The cost of those look-ups was not measured. The capture still does not come over, and a hold that runs out after the first pass still stops the import at its line.

## Test

`tests/faults/imports/import_last_export_after_expiry.py` is expected to fail. `a_line_whose_hold_has_run_out_since_an_earlier_import_refuses_the_file` tests the refusal. Without it, the same kind of file had its first line imported.
