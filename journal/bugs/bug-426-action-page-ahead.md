# Bug 426: the action log gave a `through` in the future

Found by: a tester of clients' records (a model).

## How it showed

A page whose `after` was a second ahead came back at once, with that `through`. A freeze then committed below it.

## Cause

A page that had to be empty made no scan. Only a scan keeps later commits above its timestamp.

## Fix

Every page scans at its `through`. If the range refuses that timestamp as too far ahead, `after` is `invalid`.
A `through` below `after` would have been true too, but would move a reader's cursor back.

## Test

`tests/faults/access/action_page_ahead.py`.

## Cost

A reader whose clock is far ahead is refused, where it got an empty page.
