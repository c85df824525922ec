# Bug 1017: `status`, the fence and the promotion all passed books that an import kept shut

Found by: a tester of suspected faults (a model).

## How it showed

An import was killed, so every client got 503. `status` exited with 0. `backup --final` sealed those books for good, and the promotion of their standby said that it was open.

## Cause

Only the gate knew of the import, and no command asked it.

## Fix

`status` fails and says what to run, and the console says the same. `backup --final` refuses, and looks again once its fence is raised, since an import may have begun in between.
A backup, a restore, a promotion and `recover verify` do their work, and say that clients are shut out. They still exit with 0: the same export finishes the import in the new cluster, and nothing else is to be run again.

## Cost

A final backup reads one more row while writes are stopped.

## Tests

`operators_are_told_of_an_unfinished_import_and_cannot_fence_it`, `a_backup_of_a_part_of_an_export_is_restored_shut`, and `tests/faults/imports/half_import_passes_status.py`.
