# Bug 347: a commit with only a transfer was `committed`, though that had committed with other writes

Found by: a tester of the Rust client and general transactions (a model), on 05fafd51.

## How it showed

A `Keys.Commit` paid an order and wrote a key. A second had the same transfer and no writes. It was answered `committed`, where any other writes got `duplicate`.

## Cause

A commit that touches no key is a plain transfer, and has no digest of writes. Its answer never looked at whether the record had one.

## Fix

Such a commit is a `duplicate` if the record says that keys were written.

## Test

The first test in `crates/tallydb/tests/ports/keys.rs` sends the bare transfer too.

## Cost

None on the path of plain transfers.
