# Bug 1301: a reader that met silent nodes took a moment within an import

Found by: a tester of the import's gate (a model), on real processes.

## How it showed

All nodes were paused for 5 s during an import. A block of SQL that began then later counted 1 transfer of 2,002, and `feed --once --to` ended after 16 events of 2,405. Neither gave an error.

## Cause

A reader asks for the directory's clock if the first range is slow to answer. That clock passes [the gate](../import-gate.md), since tokens and the action log need it.

## Fix

A reader asks at a position of its own in the directory's range, and the gate treats that as a read of the books. An older node answers it as it did.

## Cost

If the first range is slow, books whose row cannot be read tell a reader no time. They would have refused its read anyway.

## Tests

`only_what_shows_nothing_of_clients_passes_unseen`, and `tests/faults/imports/moment_within_an_import.py`.
