# Bug 378: a hold that ran out between two imports could not get its capture

Found by: a tester of the operator's tools (a model). 05fafd51 has it.

## How it showed

A hold was in force at a first import. The old cluster then captured it in time, but it ran out in the new one before the last export came. That import stopped with `hold_expired` on every run.

## Cause

An import cannot know that another will follow, so it gives each hold its true expiry, and nothing revived a hold.

## Fix

The first pass notes each imported hold that has a line to come, and that has expired or has under 15 days left. Before any line is sent, each gets a provisional life again. Its last line sets the true expiry, which is in the
[record of that write](bug-376-import-retry-false-expiry.md) if the file does not have it.

For an expired hold that write is a *renewal*: an adjustment whose rows set the same reservation aside again (`Action::Renew`). The reservation keeps its first timestamp, so captures, lists and the feed need no change.
A row cannot tell a lapsed reservation from a released one. But once a look-up has found the hold expired, only a change of its terms can let it end, and the renewal expects those terms. Only an admin may send one, and the server does not check that look-up.

| Also weighed | Why not |
|---|---|
| Pay the capture as a plain transfer | The hold would stay `expired`, and the capture's retry would say so, though the money had moved. A merchant would charge again |
| Leave all holds provisional until a last import | One that forgot to say that it was the last would keep money held for 30 days |
| Renew at the line that needs it | A forced transfer further up may have taken the money by then |
| Force the renewal | If a client of the new cluster has spent the money, the capture would overdraw the account in silence |

So a renewal is judged as a debit. If the money is not available, even because the old books were overdrawn too, the import stops before its first line, and can be run again once it is.
A hold that a client placed in the new cluster is never renewed, nor is one that 05fafd51 imported.

## Test

`tests/faults/imports/import_last_export_after_expiry.py`, the tests in `crates/tallydb/tests/ports/moving_in/lives.rs`, and `a_renewal_reserves_what_was_left_and_only_after_the_lapse`. The simulator sends no renewal.

## Cost

Stored format 11 gains an action. In the new books a hold can be `expired` at one timestamp, and `held` at a later one. A second import makes up to two more adjustments for each hold that it goes on with, and if it stops, those holds last 30 days unless it is run again.
The first pass looks up each line's hold, unless the cluster is blank. None of that was measured.
