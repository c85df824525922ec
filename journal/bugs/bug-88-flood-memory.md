# Bug 88: a flood's memory followed no setting, and was never given back

Found by: the audit of 4ba760e.

## How it showed

A flood of plain transfers, during a short loss of the majority, left an idle node with 1,344 MiB where `memory_mib` was 512.
One of 160,000 transfers over HTTP took a node from 100 MiB to 590, where it was 256. The growth levelled off, so it was no leak.

## Cause

The limits on the gateway's requests, on streams' windows, on large bodies, on queued writes and on open commits were constants, and each batch had a window
however many others there were. And the allocator was told to keep all that is freed, since touching new memory stalls commits.

## Fix

Those limits follow `memory_mib` (`crates/io/server/src/config.rs`). Batches' windows share a limit, so a flood of batches waits unparsed
(`crates/io/server/src/api/windows.rs`). A process that nears its setting and a fifth gives its free memory back (`crates/tallydb/src/memory.rs`).

Sampled ten times a second on a debug build, three floods now took nodes of 512 MiB to 597 at most, and left them with 481. The flood over HTTP leaves 223 MiB of 256.

## Test

`the_work_under_way_follows_the_memory` in `config.rs`, `batches_that_are_stuck_hold_little_together_and_leave_the_next_a_window` in `crates/io/server/src/api/batch.rs`, and `tests/faults/flood_memory.py`.

## Cost

A node with less than 2 GiB refuses sooner during a failover, and requests for a dead range leave less room there for the rest.
A node that stays over its setting touches new memory again and again, which [can stall it](../stalls.md). Neither was timed.

## Tried and failed

Giving memory back only at an eighth over the setting, twice a second, still let floods peak at 795 MiB of 512. A profile showed that the node's own data was about 230 MiB at
its peak, and that much of the rest was free. Turning huge pages off changed nothing. The allocator gives back only what no thread keeps for itself, which left 155 MiB of free memory.

## Attempts to break it

Ordinary work was tried on three nodes of 256 MiB, and none of it was refused: two batches of 65,536 transfers at once in bodies of 16 MiB, eight reads of 65,536 balances, 20 audits,
90 SQL sessions, a backup and its restore. Then 549,000 transfers came in batches while the majority was paused and a node was killed. None of the 285,000 that were `overloaded` took effect, and all the
others did. After 300 requests whose clients hung up, the node still took 32 audits at once, and then two of the largest batches.

The smaller gateway made [bug 126](bug-126-flood-delays-revocation.md) easier to meet.
