# Bug 405: `tallydb feed` sent a payer's control characters to the terminal

Found by: a tester of the fixes (a model), as a lead.

## How it showed

A reference with DEL, U+009B and U+202E reached the terminal as it was. Some terminals take U+009B for the start of a command.

## Cause

The fix of [bug 313](bug-313-text-redraws-the-terminal.md) left the feed alone, since its lines are JSON. But JSON escapes only the controls below U+0020.

## Fix

On a terminal, the lines get the escapes that all other output has, and mean the same. In a pipe or a file they are unchanged, since digests that auditors already hold are of those bytes.

## Test

`tests/faults/commands/feed_on_a_terminal.py`, which failed without the fix.

## Cost

Lines that are copied from a terminal may have another digest. A pipe that ends on a terminal, as with `head`, still passes those characters on.

**Changelog:** `tallydb feed` escapes all control characters when it writes to a terminal.
