# Bug 312: an atomic batch within every limit was too large for the routing port

Found by: a tester of access (a model).

## How it showed

A batch of 1,000 dated transfers, with long ids, references and tags, took 4,371,448 bytes. It committed over HTTP, but the routing port ended the session with no reply.

## Cause

The port's limit of 4 MiB was a number of its own, and tags and tallies had since made transactions larger. [Bug 295](bug-295-padded-memo.md) raised it to 8 MiB, for another reason.

## Fix

The ledger works out the most that a batch can take from its limits, and does not compile unless that fits in a request. The port's limit is that request, and the batch of other calls that a client may put before it.

A client refuses as `invalid` a transaction that no node would read, where it lost its session and sent the same again. A gateway has the larger limit of the port for peers, since it adds checks for tenants' references.

`Keys` had tonic's default limit of 4 MiB, and now takes the 16 MiB that the documents give. The answer to the largest `Get` has a little over 16 MiB. That limit is on requests, and the libraries take any answer, so the documents now give its size.

## Test

`crates/tallydb/tests/ports/limits.rs`. Its test of the largest batch, and `tests/faults/ports/largest_routed_batch.py`, pass with the fix of bug 295 alone, and guard only against the limits drifting apart again.

## Cost

A client measures each commit that weighs more than 256, which was not timed.
