# Bug 375: an import mishandled holds whose accounts were frozen or closed

Found by: a tester of the operator's tools (a model), and one of the admitted limits (also a model).

## How it showed

- A hold ran out during the import, so its capture was declined for good. One of its accounts was frozen somewhere later in the file.
- A hold was lowered after its payee was closed with `sweep_to`. Every run stopped with "cannot be set".
- A hold that was lowered during a freeze, and then expired, was voided. Its declined void's retry then succeeded.

## Cause

The import sets an expiry by an adjustment, which a frozen or closed account declines. [Bug 238](bug-238-import-stops-at-a-frozen-hold.md) got around that by giving such a hold its expiry at once, and an expired one was voided.

## Fix

The import's own adjustments check no account's state. They change no amounts, and only an admin may send them. Their records are those of any adjustment, so no stored type changes, and a later import knows them by their ids.
Both ways around are gone. Every hold gets its expiry at its last line, and whether it needs a provisional life is decided when a line is sent, and not in the first pass.

Setting the expiry just before the freeze would still have lost a forced capture that came during it.

## Test

`a_hold_keeps_its_expiry_and_its_answers_whatever_became_of_its_accounts`, which failed without the fix, and `only_an_admin_may_make_the_writes_of_an_import`. The three cases are `import_hold_expires_midway.py`, `import_payee_swept_shut.py` and `import_voids_expired_hold.py`, in `tests/faults/imports`.

## Cost

The new feed can have a `hold_adjusted` that extends a hold on a frozen account. The simulator never sends this write.

## A hold with over a day left

It got no provisional life, so a file that was mended a day later could never be finished (`tests/faults/imports/import_mended_after_a_day.py`, by a later tester, a model). Since the fix of [bug 376](bug-376-import-retry-false-expiry.md), it is placed with that life.
