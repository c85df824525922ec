# A cheap transfer in the tenure

**Decision.** Rows lie at fixed places, and rows, intents and ids share one kind of index. The leg of a plain transfer is judged and settled by short cuts over the same state. A batch prefetches its tenure's own state. A reader is shown a version once that is certain.

**Status.** In use. It follows [memory-layout.md](memory-layout.md). The aim was to come near the bare model's cost, and it was missed.

## The problem

At 400,000 transfers a second the tenures took about 10 µs of the servers' 40, where a bare model of the whole protocol takes 4.3. With 640 ranges they took 18.

## The roofline

A transfer of the standard mix, with its 4.67 reads, visits a row nine times: for each read, and twice for each of its 2.1 legs. These are estimates.

| | At least | Before |
|---|---|---|
| Lines of memory that are not in the core's cache | About 25: an index and a row for each visit, its intents, its id | About 110 |
| Their cost, if all overlap, at 5 ns each | 0.1 µs | 0.6 µs |
| Instructions | About 4,000, of which 1,500 encode its locks | About 23,000 |
| Allocations | None | 3, and a share of each batch's |
| Lines that a batch needs however small it is | About 10 | About 40, each waited for in turn |

So **instructions bound it more than misses do,** as long as the misses overlap. I had expected the opposite. Callgrind counted 29,500 for a transfer in `examples/tenures.rs`, of which about 6,000 are the harness's own. No function of ours had over 1,800.

## Each change by itself

`examples/tenures.rs`, without LTO. The machine was shared with many builds, so the builds to be compared ran at once on one core, on three cores at a time. Figures are the profile's samples outside the harness's own functions, against the first row's. Its copying and allocation still count, so the gains are understated.

| | 64 ranges, 400,000/s | 640 ranges, 100,000/s |
|---|---|---|
| Before | 1 | 1 |
| Fixed places, one index, the filter before the id is opened, and the short cuts | 0.81 to 0.83 | |
| And effects packed after each group, which the harness does only for reads | 0.79 to 0.81 | 0.87 to 0.89 |
| And the tenure's own state prefetched | 0.78 to 0.79 | **0.70** |
| And the places prefetched that the next intents take and leave | 0.92 to 0.95 of the row above | |

With every transfer a credit to the merchant, and no other reads than its own, all of them together gave 0.75.

The first step's parts share their code, and were not timed singly. It took the harness from 29,500 instructions to 24,600.

- **Rows** lie in chunks, in the order in which they were first needed. An intent names its row by a number, so a decision hashes the key once, where it did so four times.
- **The index** is our own, since `hashbrown` offers no way to prefetch its control bytes, and has its entry in a second line.
- **Recent records** lie in a ring, in the order of the log.
- **An id** used to be opened, asked about through an effect, taken out of the list of effects again, and found a second time.
- **A busy row's timeline** is a list of short rings. It was one ring of 2,048 and a B-tree. An intent that commits at its own timestamp is no longer looked for in it.
- **The weight of open commits** was added up for every batch, on the node's thread. That was 10% of that thread in a profile of the hostile mix on a starved machine, and 2% of it on forty machines. It is now a running sum.

On a quiet machine, main with the first two steps took 6.8 µs on the tenures' threads at 500,000 a second, and a third of the node's 8.2. That is one run, with other changes that moved the packing of steps and answers onto those threads. So it does not show the gain.

## One hot account

Single runs of 854b38cf on a quiet machine, with no reads. It has the first two steps, and others' packed calls and steps.

| Offered/s | Committed/s | p50, p99, ms | Before |
|---|---|---|---|
| 450,000 credits to one account | All | 21, 39 | 312,000 a second |
| 600,000 | 433,000; 18 leases moved for load | | |
| 300,000 debits of one account, from a cold start | **170,000** | 571, 1,266 | Not run |

So credits were not combined. **450,000 with strong reads of the account was not run,** and in a cluster of several cells each of its credits then takes a confirmation too.

The payer meets no limit of the protocol or of admission control: the simulator takes its 300,000 a second at a p99 of 16 ms. On a starved machine, half of its node's thread went to weighing, queueing and refusing the commits that had left their lists to wait at the bulkhead.
So a backlog may keep itself going. Prefetching those commits took the weighing from 25 and 28% of that thread to 19 and 13%, in runs in turn. Whether that lets it recover is not known. The payer's lease also moved in that run, which would hide a full thread in an average.

## Reads that do not wait for the log

A read that had waited for an intent then waited for the entry that settled it, which is a further round of replication. But once the intent and its decision are durable, any successor makes the same version, and starts above the read.
So a row now has two entries: the one that logs its head, for the engine and for eviction, and the one that makes the head certain (`txn/src/rows/last_change.rs`). Only a plain addition gets the earlier one. A row's reservations are noted in ways that a successor need not repeat.

On a quiet machine at 200,000 transfers a second, one run had a read p99 of 28 ms, where 81ba9f6e had 37. It had other changes too.

I first thought that the commit's timestamp had to be in the log too, lest a successor with a slow clock put a version below it. It need not: a successor starts above the whole lease, or the ceiling, whatever its clock says.

## Not built

| Idea | Why |
|---|---|
| A second path for the first row's vote, past the queue of local votes | About 300 instructions, for a second way to admit an intent |
| One lock of the timestamp allocator for a group of commits | It does not show in a profile |
| A row of 64 bytes, with one intent inline | It would halve the memory of rows, and save a line or two for each visit. Every reader of a head would have to unpack it |
| Plain transfers that are never objects: no `Transaction`, `Op`, `Effect` or `Round`, but fixed records from the packed call to the log | This is what the roofline needs. It is a second implementation of the commit protocol's usual path, which must hand over to the first at any step |
