# Bug 1062: an import's decline with an unchecked memo panicked the node that validated it

Found by: a tester of bad input (a model).

## How it showed

An admin sent a decline of 57 bytes, whose memo was an excerpt that named one account in two currencies. The node ended with `its legs were checked`.

## Cause

Nothing checks an excerpt's legs. Ordinary writes refused an excerpt, each kind by itself. A decline did not, and built its operations.

## Fix

`Write::check_whole` is the one test, and a write that fails it has no transaction. So no caller can build operations from an excerpt, not even from one that an earlier release has stored. A decline of one is refused.

## Test

`crates/io/backup/src/fuzz.rs` damages the releases' own backups, every record in them and its excerpt, and the calls that are made of those. It passes each through what a node does before it runs a call, and through the readers of records.
`tests/faults/ports/declined_excerpt.py` is the case that showed it.

## Cost

None that is known.
