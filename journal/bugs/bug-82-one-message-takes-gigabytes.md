# Bug 82: one legal message took gigabytes

Found by: the audit of 4ba760e.

## How it showed

On a node that was to aim for 512 MiB, a batch of eight million empty transfers took 2.5 GB, twelve commits of empty operations took 3.1 GB,
and 120,000 reads of one future moment took 2.1 GB.

## Cause

Messages were decoded whole before their items were counted. Reads that waited for one moment were all answered in one turn.

## Fix

A gRPC message's lists are counted from its bytes first (`crates/io/server/src/grpc/census.rs`), in a stream too. What the items of a large body
will take counts against the limit on bodies, for JSON as well. A transaction's lists stop decoding at 65,536 items, and any other call of
a routing client at 128 KiB, but for an admin's step of a restore. A turn releases only its usual weight of the calls that waited.

## Test

`a_batch_with_too_many_items_is_refused_before_it_is_decoded` and `a_commit_with_too_many_operations_is_not_decoded` in
`crates/tallydb/tests/ports/costly_calls.rs`. `tests/faults/memory_spikes.py` has all three cases.

## Cost

A large message is gone over twice. Fewer of the very largest batches run at once, and the rest are `overloaded`. A call that is too large to
decode ends its session.

## Attempts to break it

The reproduction was run again, and holds. Many large messages in many sessions still took over a gigabyte: see [bug 54](bug-54-unread-answers.md#attempts-to-break-it).

Ten other shapes were tried on a node of 256 MiB: packed lists whole and in parts, millions of legs spread over a batch or over repeats of one field, empty keys, 1.3 million calls in one
message, and four in JSON. The five gRPC messages added 42 MiB together. The calls added about 100, and so did three million empty transfers in JSON.
