# Bug 88: a flood's memory follows no setting, and is never given back

## How it showed

A flood of plain transfers, during a short loss of the majority, left an idle node with 1,344 MiB where `memory_mib` was 512.
One of 160,000 transfers over HTTP takes a node from 100 MiB to 590, where it is 256. The growth levels off, so it is no leak.

## Cause

This was found by reading, and not by a profile. The limits on the gateway's requests, on large bodies, on queued calls and on open commits are
constants (`crates/io/server/src/gateway.rs`, `crates/core/node/src/admission/limits.rs`). And the allocator is told to keep
what is freed, since touching new memory stalls commits (`crates/tallydb/src/memory.rs`).

## Still open

No fix was tried. Those limits could follow `memory_mib`. They are large so that the requests for a dead range leave room for the rest, so
a small node would then refuse more during a failover. Until then, leave a node 1 GiB more than `memory_mib`.

## Test

`tests/faults/flood_memory.py` is expected to fail.

## Cost

None.
