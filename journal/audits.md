# Audits hold up cores

**Decision.** An audit of the present reads rows' [heads](cold-rows.md) in place of history. Audits may fill a machine only to half, and on a busier one they get a sixteenth of a node's cores.

**Status.** In use.

## The problem

The worst seconds of a run came ten apart, as audits do. At 400,000 transfers a second on tmpfs, b775d714's median second had a p99 of 30 to 45 ms, and those with an audit 105 to 148.

## What an audit holds up

| Suspect | Finding |
|---|---|
| **Cores** | An audit took 4 to 5.5 cores of 32, when 25 were busy already, and 13 to 16 threads then waited for one. At 200,000 a second, with cores to spare, its second had 37 ms against 20 |
| The write buffer's lock | By the code, an audit holds it only to list the batches, once for 65,536 rows |
| The sorter, and caches of blocks | By the code, it uses no sorter, and puts nothing in RocksDB's cache |
| The look-up threads and the node's | By the code, they only pass each step on |

Its threads already had a niceness of 10. [Idle priority](stalls.md#audits) had been tried, with no gain.

## The changes

- **It reads less.** In the engine's benchmark, an audit of 5 million accounts took 3.0 s of CPU, and now 1.7, as a mean of six. One of a past moment took 2.6 s, and now 1.8. The method is [here](written-once.md#method).
  Much of what is left is the write buffer, whose entries are packed into pages for the cursor.
- **It waits its turn.** After each step a thread rests, by the machine's idle share. Threads of low priority count as idle there, so an audit does not slow itself on a quiet machine.

On five nodes at 300,000 a second, 1ea4ec2e spent 0.5 µs of a transfer on audits, and its leaseholders' p99 was 20 ms, in one run of 30 s. That build has a new log too, and neither change was timed by itself on five nodes.

## What it costs

- On a machine that is more than half busy, audits and digests get 0.4 cores of a node that claims up to six, where they had up to three. Whoever else keeps the machine busy slows them too.
- An audit of the present sums copies in memory of the newest history, where it read the pages. So it no longer meets a bad page in the open epoch of a node that flushed it. A statement, a backup or `range verify` does.
