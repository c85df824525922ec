# 35. `statement --details` panicked on legal metadata

Found by: the audit of 4ba760e.

## How it showed

Half an emoji or `1e999` in a transfer's metadata made the command panic, and `--json` rounded a long number.

## Cause

The page was turned into a tree of JSON values, which parsed the metadata again.

## Fix

Commands serialise straight to text, with any line break inside the metadata made a space.

## Test

`a_statement_shows_any_metadata_as_it_was_sent_on_one_line`.

## Cost

None.

## Attempts to break it

`statement --details`, `transfer show` and `hold show` were run, with and without `--json`, on half a surrogate pair, `1e999`, a line break, 200 nested
arrays, control characters and a repeated key. All exited with 0.
