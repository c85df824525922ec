# Bug 313: a payer's text could redraw an operator's terminal

Found by: a tester who followed the guides as a new user (a model), on 05fafd51.

## How it showed

A reference held a carriage return, an erase-line sequence and a made-up entry. `statement --details` printed those bytes as they were.

## Cause

Each command printed stored text itself, and only `actions` escaped it.

## Fix

`tallydb/src/output.rs` escapes control characters, and those that reorder a line, in all text, in errors and in `--json`. It uses JSON's escapes, so `--json` means the same as before.
Line breaks are escaped too in every cell of a table, and in the sentences that quote an id, a reference or metadata.

`tallydb feed` is unchanged, since the digest hashes its bytes. Its lines are JSON, which has no raw escape character or line break. That left [bug 405](bug-405-feed-on-a-terminal.md).

## Test

`stored_text_can_neither_steer_the_terminal_nor_begin_a_line`, in `crates/tallydb/tests/ports/printing.rs`.

## Cost

Metadata of several lines is shown on one.
