# Bug 180: `FORCE_QUOTE *` was refused as a syntax error

Found by: a tester, on real processes.

## How it showed

`COPY accounts TO STDOUT (FORMAT csv, FORCE_QUOTE *)` got 42601. The documents promise 0A000, and a message that names the option.

## Cause

The parser knows only the form with a list of columns.

## Fix

A `COPY ... TO STDOUT` that does not parse, and has that option, is refused as unsupported.

## Test

Two lines of `crates/io/sql/tests/corpus.sql`.

## Cost

None.

## Attempts to break it

Both first forms get 0A000. With a newline or two spaces in `FORCE QUOTE *` it is still 42601, and with those in `TO STDOUT` it is 25006. All are refusals. The check now goes by tokens.
