# Bug 376: after an import, a hold's retry said that it lasted 30 days

Found by: a tester of the operator's tools (a model).

## How it showed

The hold had an hour left. The retry of an adjustment of its legs said the same. An adjustment that gave a life counted it from its new timestamp.

## Cause

A record had one life, which both set the hold's expiry and answered its retries. An import needs a long one for the first, so that later lines find the hold, and the old one for the second.

## What failed

A hold with half an hour left was placed with its own expiry, and then at once given the provisional life. I took the window between those writes for small. But a round has thousands of holds in it at once.
A tester (a model) killed an import and ran it again an hour later, and 952 of 3,000 captures came over. That was worse than the bug, so it was undone.

## Fix

An imported hold or adjustment stores both (`ImportedLife`): the life that it gives, and the expiry that retries are told, which is its line's to the nanosecond. `feed --for-import` carries that on. Only an admin may send either write.
An adjustment also keeps the life that it asked for, by which its retry is known.

So no hold has a short life while it has lines to come. That ends three ways around: the early expiry, the extension that followed it, and the stand-in record of [bug 273](bug-273-retry-after-import.md).

A tester (a model) then found that `tallydb hold place` still called the provisional life the first one. It now says nothing of an imported hold's life (`cli_retry_false_life.py`). In the Rust client, `Hold::lasts` is the life in the new books.

Doing without provisional lives was weighed too. Captures of expired holds would then be plain debits, no row would keep a hold from ending twice, and every step's memo would need a new form.

## Test

`tests/faults/imports/import_retry_has_false_expiry.py`, and `import_resumed_after_an_hour.py` for the failed fix. `every_retry_gets_its_first_outcome_after_an_import_and_changes_nothing` now compares `expires_at`, also after a second export and import.

## Cost

Stored format 11 gains two kinds of memo. An import makes fewer adjustments of its own. A look-up of a hold that had ended still gives the expiry that it had in the new books.
