# Magazines in front of mimalloc

**Decision.** Each thread keeps the blocks of up to 8 KiB that it frees, and trades them with other threads in arrays. A small node keeps none.

**Status.** In use, in `crates/tallydb/src/memory/magazines.rs`.

**Prior art.** Bonwick and Adams, "Magazines and Vmem" (2001).

## The problem

The allocator was 7% of the samples of the nodes and the generator, at 5,000 and at 150,000 transfers a second, and no other code in user space had as much. A block is usually freed by the next thread in the pipeline.
Mimalloc links it into a list for its owner, who then takes a cache miss for each link.

## What it gained

| Share of all samples | The allocator |
|---|---|
| Mimalloc alone: the standard mix at 150,000 a second, on a shared machine, without LTO | 7.1% |
| Magazines up to 1 KiB, and 2,048 blocks of each size in the depot | 4.6% |
| **Up to 8 KiB, and 1 MiB or 8,192 blocks of each size** | 3.0% |

Each is one profile. On 32 quiet cores, with LTO, the servers took 82.6 and 84.4 µs a transfer at 200,000 a second, against 85.0, 83.2 and 87.1. At 350,000 they took 51.9 and 51.5, against 52.5, 51.3 and 53.9.
So the whole gain is about 2%, which is within the noise of such runs, and half of what the profile promised. Part of the miss has only moved, to the code that first writes the block.

It costs at most 1 MiB for each thread and 32 MiB for the depot, which the process does not give back, and some more unsafe code.

## Not tried

Another allocator with thread caches, such as jemalloc. A node's limits on memory are built on mimalloc's own calls, to touch its next chunks and to give pages back.
