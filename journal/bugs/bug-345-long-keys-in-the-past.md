# Bug 345: a new Rust client could not read a long key at a timestamp

Found by: a tester of the Rust client and streams (a model).

## How it showed

`get` of a key of 147 to 256 bytes was `invalid`, until another call had cached the history.

## Cause

The client asks for the history at the key's own position. Nodes held that one request to the length of the ledger's keys.

## Fix

They take it at any user's key, as they do a request for the clock.

## Test

`a_read_in_the_gap_must_name_its_history`, in `crates/tallydb/tests/ports/backup/gaps.rs`, and `tests/faults/ports/long_keys_in_the_past.py`.

## Cost

None.
