# Bug 306: with an archive, a node grew far beyond its memory

Found by: a tester of heavy loads (a model).

## How it showed

A node of 256 MiB with an archive took 372 to 431 MiB within two minutes of a light load, where 307 are allowed.

## Cause

It was no leak. In a sampling profile, a node of 358 MiB had 40 in use by Rust code, and 290 threads. The archive had 76 threads whatever the memory, and its runtime started one more for each call to the directory that was under way.
Mimalloc keeps pages of each size for each thread, and a thread that decodes a file touches some megabytes of them. The queues took 11 MiB more, and no budget had a term for any of it.

Larger nodes had it worse, which the tester had not tried. They use huge pages and touch free memory in advance, so a thread's part-used pages are resident whole.

## Fix

The threads and the queues follow `memory_mib`, and the caches leave room for the archive. A node with an archive keeps no spare memory, as a small node does, unless it has 32 GiB.
Such a node's threads also give up their empty and their full pages sooner.

These are the peaks of anonymous memory in `tests/faults/growth/archive_memory.py`, in MiB, each from one run of a debug build on a crowded machine:

| `memory_mib` | May take | Before | Fewer threads | And the allocator's settings |
|---|---|---|---|---|
| 128 | 153 | | 141 | 122 |
| 256 | 307 | 357 | 153 | 129 |
| 1,024 | 1,228 | | 1,419 | 268 |
| 4,096 | 4,915 | | 3,753 | 370 |

**Also tried,** at 256 MiB with fewer threads. Collecting a thread's pages after each 500 KB that it freed gave 128, but adds work to every free. Glibc's allocator with four arenas gave 91,
but gained nothing for [bug 307](bug-307-write-memory.md), and would have been a second allocator.

## Test

`a_small_node_has_few_threads_for_its_archive`, `an_archive_takes_its_memory_from_the_caches_and_from_what_is_kept_spare`, and that case.

## Cost

A node of under 2 GiB reads the archive with fewer threads, so its reads are `overloaded` sooner. A node with an archive has smaller caches, and takes more page faults. That was not timed. In the case above, a default node answered 1,360 statements and refused 774,
against 4,003 and 206 with the old settings of its allocator, but the machine was more crowded for the first.
