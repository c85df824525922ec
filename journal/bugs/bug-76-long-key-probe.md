# Bug 76: the Rust client could not find the range of a long key

Found by: the audit of 4ba760e.

## How it showed

With a key of 200 bytes, a new client's read at a timestamp took 2.1 s, and one across a failover was `unavailable` after 5 s.

## Cause

A router probes with the position of the read that waits. The port took a position as long as a user's key only at the last timestamp.

## Fix

A probe may name a user's key at any timestamp.

## Test

`the_range_of_every_read_that_is_admitted_can_be_asked_for` in `crates/core/ledger/tests/user_keys_admit.rs`.

## Cost

None.

## Attempts to break it

The reproduction was run again, and holds. Probes at a past timestamp were answered for keys of 1, 255, 256 and 257 bytes, the last being the successor of a longest key, and refused for 258.
