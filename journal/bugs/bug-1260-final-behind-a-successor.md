# Bug 1260: books opened as final though the place had their successor's backup

Found by: a tester of backups (a model), on real processes.

## How it showed

After a planned switch the successor saved a payment and a revocation in the same place. A standby could not load that backup, or its manifest was lost. The refusal offered the source's final moment.
With that `--at` the command said that nothing was lost, took over the revoked token, and ended the sending again.

## Cause

Whether books were final was read from one manifest. Only the default choice looked at the rest of the place.

## Fix

Every offer and every opening at a named moment passes through `Catalog::confirm`. Books are not final if the place has a descendant's backup, or a folder in doubt that may be one.
Sending again then begins no later than the successor's opening, which can be before the source's last backup. No tokens are taken behind a successor. A standby notes the result before it opens, for a second promotion.

## Cost

A promotion at the moment that the standby has in full reads all manifests if the place answers, and waits up to 5 s for one that does not. If the place cannot be read, it goes by what the standby has noted.
A second promotion of a standby of format 13 has no note, and goes by the one manifest.

## Test

`no_books_are_final_behind_a_successor_or_a_folder_that_may_be_one`, and `tests/faults/backups/final_behind_a_successor.py`.
