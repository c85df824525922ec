# Bug 292: the console showed a funded account as having no entries, and a frozen one as open

Found by: a tester of the console (a model), in Chromium. 05fafd51 had it.

## How it showed

A funded account with 36,000 holds had "No entries yet.". A frozen or closed account looked open, with money "Available".
Long ids were cut, so that two looked the same, and U+202E reversed one.

## Cause

A page of a statement can be empty and still have a `next`, and the console took an empty first page for an empty history. It ignored the account's `state`.

## Fix

It follows empty pages until one has an entry, or is the last. "Older entries" does the same. It says that an account is frozen or closed.
Ids wrap, and each character that cannot be seen or that reorders text is shown as its code point.

## Test

"a statement finds the entries behind many holds, and tells states and ids apart", in `crates/io/server/console/test/console.test.js`, which failed without the fix.
Its empty pages are put in by the test, to spare a debug build 36,000 holds.

## Cost

A statement behind many holds takes a few requests, and not one.
