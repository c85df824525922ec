# Bug 276: the retry of a committed capture was `invalid` if its metadata was unfit

Found by: a tester of the ledger's rules (a model).

## How it showed

A capture committed. Its retry, whose metadata had half of a surrogate pair, got 400, which says that nothing changed. So did one with a date in seconds, and a repeated opening.

## Cause

Captures and openings checked those fields before any look-up. Transfers check them only if the write is new.

## Fix

A capture leaves them to `HoldEnding::fitness`, and so goes as a look-up of its id. An opening checks its metadata once it has found no account. Nodes still refuse to store either.

## Test

`the_retry_of_a_capture_or_an_opening_gets_its_outcome_whatever_its_metadata_and_date`, in `crates/tallydb/tests/ports/metadata.rs`.

## Cost

Such a request is refused after a read, and not at once.

## Metadata of over 16 KiB

The retry of a transfer or a hold with such metadata was still `invalid`, since its length was checked as the request was built. That check is now part of `Transfer::fitness` too, and gateways and the command line leave it to that.
`a_retry_gets_its_outcome_though_its_metadata_is_too_long` failed without this. The limits on a whole request or batch still come first.
