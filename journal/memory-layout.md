# Laying the node's state out for the processor's cache

**Decision.** Keep the protocol, and change where its state lies: slabs with handles, timelines in sorted rings, effects carried out at once, and
prefetching for groups of inputs.

**Status.** In use. The goal was to halve the cost of the node's thread, and it was missed: these changes took off about a quarter in a harness, and
less in the one pair of runs on a real lab.

**Prior art.** Group prefetching (Chen et al., "Improving Hash Join Performance through Prefetching", 2004).

Later, inputs came to be [run in batches](tenure-threads.md), one for each tenure. That replaced carrying out effects at once, and prefetches the filter of records.

## The problem

The node's thread needed 25 µs for a transfer and its 4.67 reads, which caps five nodes near 190,000 a second. Its profile was flat.
A sketch of the same steps on flat arrays took 0.7 µs, so the thread seemed to be mostly waiting for memory.

## How it was measured

The machine was shared with several builds, and two copies of one binary, run side by side, gave 23 and 28 µs. So I used a throwaway harness:
five real `Node`s on one thread, with virtual time and stub stores, at 200,000 transfers a second of the standard mix on a million accounts in
40 ranges. It counts the CPU time inside `handle` and `poll`. The builds to be compared ran at once **on the same core,** so that they met the same neighbours,
and on four cores at a time. Five nodes share a cache there, so only the ratios mean much.

| Build | µs, on each of four cores | Against 6b00f89 |
|---|---|---|
| First run: 6b00f89 | 30.1, 30.9, 31.6, 32.4 | |
| Slabs and handles, [compact locks](compact-locks.md), and shared time slots | 28.5, 28.5, 29.1, 30.0 | 0.93 |
| + group prefetching, effects at once, rings, fewer copies | 23.2, 24.1, 24.9, 25.0 | 0.78 |
| Second run: 6b00f89 | 29.6, 34.8, 36.2, 38.5 | |
| All of the above, prefetching for loaded rows, and the new admission control | 20.7, 26.0, 26.0, 27.0 | 0.72 |
| *The same, with the prefetch instruction taken out* | 25.3, 30.8, 30.9, 32.4 | 0.86 |
| + changes logged as pages, and ids checked on the node's thread (by a stub filter, which is free) | 18.4, 23.9, 24.4, 24.4 | 0.65 |

The row in italics is the reason for the one line of `unsafe` in the core crates. In the harness, whose batches are large, allocations fell from 14.5 for each transfer to 8.8.

**A real lab showed less.** At 80,000 a second on 12 shared cores, with 500,000 accounts, the last build's node threads took 30.8 µs for each transfer offered, and 71188b4's
took 32.9. That is one pair of runs. 71188b4 was overloaded (p50 75 ms against 28, and 12,116 failures against none), which makes batches larger and cheaper.
The kernel was 13% of the new build's thread, and the real filter of records 3%. Nothing was measured at saturation on a quiet machine.

## What each change does

- **Slabs.** An open id was moved in and out of a hash map at each step, and a vote found it again by a boxed key. Now it stays in one place, and a vote carries
  a handle, checked against the attempt. Intents and the router's requests are kept in the same way.
- **Prefetching.** Rows used to be warmed by looking them up back to back. Those loads hardly overlapped, since each ended in a comparison of keys. Now
  the keys of 32 inputs are hashed first, and then each link is prefetched for all of them: table, row, timeline, slots, waiters.
- **Rings.** Under Zipf traffic many rows have two or three slots, and each paid for a cold B-tree node of about 700 bytes.
- **Effects at once.** A turn's effects went through two long lists, neither of which stayed cached. Now each input's effects reuse the same few lines.

## Wrong guesses

- **That slabs would be most of it.** In a lab at 80,000 a second they changed nothing: 30.8 µs before, and 30.7 after. A turn touches more than
  the core's cache holds, so whatever was last used a turn ago is cold, even a small index. The misses had to overlap, and not merely be fewer.
- **That there was little work besides the misses.** Callgrind, with a cache of 1 MiB, counts 43,500 instructions and 368 misses for a transfer before
  prefetching and rings, and 46,300 and 294 after. It ignores prefetches. No function but `memcpy` has over 5% of the instructions.
- **That only loads stall.** Several hot spots were loads of a value that had just been stored, behind older stores to cold lines. So lists prefetch their spare room.

## Not tried

- **A row of 64 bytes, with its intents inline.** A key alone takes 40. A row and its key fill two aligned lines, which are prefetched together.
- **Serving a range's reads as one batch.** Each read still finds its range twice, checks the lease, and is moved through five layers.
- **Fixed-size prepares, votes and resolves** that bypass the router.
- **Prefetching the filter of records,** and prefetching on processors other than x86-64.
