# Bug 363: the runbook restored an earlier recovery's backup

Found by: a tester of the recovery's fixes (a model), by reading. No release had it.

## How it showed

"If it stays shut" made no backup if its folder existed, so that the step could be repeated. In a directory that an earlier recovery or a rehearsal had used, the next step restored those older books.

## Cause

The folder had the same name in every recovery.

## Fix

It is named after the plan's cluster, which no other plan has. `recover plan` already refuses another recovery's `plan.json`.

## Test

`tests/runbook/test.sh` first follows the step with an earlier plan, and empties that backup.

## Cost

None.
