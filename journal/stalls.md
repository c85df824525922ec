# Stalls of seconds

## The problem

Short runs met the target and long ones did not. Ten minutes of 841444f at 75,000 transfers a second, on a quiet
machine, had a p99 of 1,253 ms and failed 8% of its transfers, nearly all in three stalls of 12 to 25 s. Sampling the
disk beside the run showed it writing 1,100 to 1,400 MiB/s at those times, against 300 otherwise.

There were three causes, and each made the others worse: a stall lengthens queues, and longer queues touch new
memory and write more. Unless it says otherwise, a figure below is one run on a shared machine at a load average of 40
to 100, and shows a cause rather than a speed.

## Memory that does not exist yet

At 120,000 a second, 89% of the node thread's samples were in the kernel, clearing pages. These virtual machines
get memory from their host on first touch, and hand back what is freed:

| Touching 1 GiB | Took | Slowest 2 MiB |
|---|---|---|
| As huge pages, which is what the allocator asks for | 10.1 s; 9.6 s | 28; 45 ms |
| As small pages, which the kernel happened to have left over | 0.36 s; 0.28 s | 1.3; 1.1 ms |

The page cache is no different. Half of the log thread's time went on pages for new log files, and one write took 735 ms.

| At 110,000 a second (the first row at 120,000) | Failed | p99 |
|---|---|---|
| As it was | 74% | 5.4 s |
| No huge pages; direct I/O for flushes and compactions | 23% | 4.5 s |
| **Chosen:** a thread touches the heap ahead of need, and another fills the next log file | none | 96 ms |

Direct I/O keeps tables out of the page cache, but then look-ups and audits go to the disk: 4,334 look-ups took over
4 ms, against 99, and an audit took 7 s. I did not try it for the log, because a follower that catches up reads from there.
The price of the chosen design is an eighth of the memory budget, and writing the first dozen log files twice.

## Compaction

Replicas are given the same writes, so all five began each compaction together, as fast as they could, and every few
minutes RocksDB's tiers cascaded into a merge of everything. A model of its picker, fed flushes of uneven size:

| Trigger, least width, size ratio | Bytes written per byte, after 130; 400; 2,000 flushes | Runs, on average |
|---|---|---|
| 12, 6, 50%, as it was | 3.3; 4.3; 5.3 | 7 |
| **16, 8, 0, for records** | 2.6; 3.5; 4.2 | 9 |
| **32, 16, 0, for history** | 2.4; 2.9; 3.7 | 17 |
| 12, 12, merging only runs of like size | 2.0; 11; 84 | 38 |

With that, flushes and compactions are held to 128 MiB/s, each node picks its own size of write buffer, and history has
a filter by row. On the quiet machine seven minutes at 100,000 a second then had a p99 of 44 ms, and no second's was
over 147 ms. I changed these together, so I do not know what each is worth alone.

That run had 32 runs of history, and LZ4 (968d811). I took both out. LZ4 kept 165 to 176 bytes a transfer against
190 to 210, with random ids; with both, a busy row's past took 200 to 310 µs to read, and without, 140 to 200. It was
36 µs when there were only a few runs, so reads of the past have paid for this.

With 16 runs, ten minutes at 100,000 a second were good for six, and then had stalls of 2 to 3 s (5046145). By my arithmetic
compaction then needs nearly all of its 128 MiB/s, which I had thought twice enough. So history has 32 runs again (663640f). That guess
was wrong, or not enough: ten minutes at 75,000 were good for seven, and then stalled in the same way, after about as many transfers.

Deleting is work too, on a file system that discards freed blocks. Five writers that did nothing but sync:

| 1.5 GiB given back | At once | In steps of 64 MiB | 16 MiB | **4 MiB** | 1 MiB |
|---|---|---|---|---|---|
| Slowest sync | 73 ms | 24 ms | 32 ms | 12 ms | 9 ms |

RocksDB's own paced deletion is not in its Rust binding and has steps of 64 MiB, hence `shredder.rs`.

## A node that comes back

Its leaders read what it had missed from their logs, on their one thread, and each entry costs the decompression of
a whole batch. Killing a node for 8 s at 80,000 a second:

| | After it returned | Failed |
|---|---|---|
| Reads on the node's thread | Turns of up to 528 ms; p99 about 5 s until the run ended | 34% |
| **Reads on other threads** (`range/src/group/fetch.rs`) | No second's p99 over 54 ms | 0.1% |

## Wrong guesses

- I was sure that the throttle on lagging followers caused these stalls, and said so before timing it.
- I had put compaction at idle priority, since "nothing waits for it". On five busy machines it fell 130 runs behind,
  and then every look-up waited for it. Its rate is limited now, and its priority is ordinary.
- A node gave its leases away when a sync took 400 ms. When all share a disk, that was 60 hand-overs in the middle of a
  stall. It now does so only if its peers are doing better.

## The stall that is left

One run of 663640f at 130,000 a second for 340 s, on the otherwise idle development machine, had it too: p99 was 84 ms overall, and
up to 2 s in seconds 303 to 310, with about 40 GB written. It began with log syncs of 350 to 480 ms. RocksDB reported no stall of
its own, and the node's steps stayed under 60 ms. So it starts at the disk. The first merges of history of 3 to 4 GB fall about then, but I
have not shown that they are the cause. Next I would cap the size of a merge, and watch the device's queue and its discards during one.
