# Five prototypes that stayed out

**Decision.** Five designs that had only been reasoned about were built and measured. None is in the product.

**Status.** [five-prototypes.patch](patches/five-prototypes.patch) applies to 5ebe07b8, and has them all behind switches in the environment. **It is for measuring only:** each section says what its prototype leaves out.
Every answer of every run was checked, but no prototype met a fault, the simulator or the unit tests.

| Design | Switches | Result | Why it stayed out |
|---|---|---|---|
| A hash of the id in a record's key | `X_HASH`, `X_SPLIT`, `X_PRESPLIT` | A hot payer's p99 is 26 to 28 ms at 150,000 a second, **if its ranges are spread beforehand.** From a cold start its p99 is no better | Stored records would not be found |
| One list of prepares, votes and decisions for each pair of ranges | `X_PAIRS` | About 1 µs more for a transfer | It loses |
| Commits and their replies pass the node's thread as lists | `X_COMMITS`, `X_REPLIES`, `X_NO_BULKHEADS` | 0.3 to 0.6 µs less | It gives up the bulkheads for 1% |
| One queue for what waits | `X_ONE_QUEUE` | 0.4 to 0.5 µs more | It loses |
| The generator's reads skip the router | `X_BARE` | 18% less CPU in the generator | It is no half, and no longer the client that users have |

## How they were measured

Nodes and generator had 16 cores of a shared machine, with builds on the other 16. There were 300,000 accounts and no audits, the data was on `tmpfs`, and the builds had no link-time optimisation.

There, one binary's CPU differs by a tenth from lab to lab, which would hide every effect below. So a switch that is set to `odd` is on in odd seconds only. Each row is one run of 13 s of the standard mix,
and compares the medians of six seconds off and six on. Figures are µs for a transfer with its reads, from the threads' `schedstat`, and leave out the log and storage. Three nodes each have about the load of five at 350,000 a second.

| Off → on | Nodes, offered/s | The node's thread | Tenures | Sessions | Frames | Their sum |
|---|---|---|---|---|---|---|
| Nothing, as a control | 3, 210,000 | 11.1 → 11.2 | 6.7 → 6.7 | 6.3 → 6.4 | 3.6 → 3.6 | +0.1 |
| Lists for pairs of ranges | 3, 210,000 | 9.5 → 9.4 | 5.7 → 6.2 | 5.4 → 5.5 | 3.1 → 3.5 | +0.8 |
| | 5, 160,000 | 18.6 → 18.6 | 4.1 → 4.6 | 9.1 → 9.3 | 9.6 → 10.2 | +1.2 |
| Commits and replies in lists, and no bulkheads | 3, 210,000 | 10.5 → 10.1 | 6.3 → 6.1 | 6.0 → 6.2 | 3.4 → 3.6 | −0.3 |
| | 5, 160,000 | 16.0 → 15.4 | 3.4 → 3.5 | 7.8 → 7.9 | 8.3 → 8.1 | −0.6 |
| Commits alone, with no bulkheads on either side | 3, 210,000 | 10.4 → 10.3 | 6.3 → 6.4 | 6.0 → 6.1 | 3.5 → 3.5 | +0.1 |
| Replies alone, likewise | 3, 210,000 | 10.8 → 10.7 | 6.8 → 6.6 | 6.4 → 6.5 | 3.7 → 3.8 | +0.1 |
| No bulkheads, alone | 5, 160,000 | 17.5 → 17.5 | 3.9 → 3.9 | 8.4 → 8.7 | 8.8 → 9.1 | +1.1 |
| One queue | 3, 210,000 | 10.7 → 11.1 | 6.3 → 6.5 | 6.1 → 6.0 | 3.5 → 3.4 | +0.5 |
| | 5, 160,000 | 17.5 → 17.8 | 3.8 → 4.0 | 8.6 → 8.5 | 8.9 → 8.6 | +0.4 |

Removing the bulkheads cannot cost anything, so that row shows that a sum can be wrong by 1 µs. What is certain is that none of these wins the 6 to 9 µs by which a transfer misses its goal of 45. None visibly moved the median commit.

## Spreading a hot payer

The prototype XORs an id's first hexadecimal digit with a hash of the rest. That is its own inverse, adds no byte, and leaves a UUID one that pages can pack. Ids that start otherwise would need a byte more.
Each run offered a new lab of five nodes one payer's transfers with UUIDv7 ids, for 8 s, with no warm-up.

| Offered/s | Keys and placement | Runs | p50, ms | p99, ms | Refused | Server CPU, µs |
|---|---|---|---|---|---|---|
| 150,000 | As in the product | 10 | 13 to 41 | 40, 62, 64, 105, 127, 176, 228, 258, 271, 310 | None | 30 to 42 |
| | Hashed | 1 | 19 | 136 | None | 40 |
| | Hashed, and placement may split at once | 1 | 16 | 165 | None | 46 |
| | **Hashed, and spread beforehand:** the row on one node, and a quarter of the records on each other | 2 | 15 | 26, 28 | None | 50, 51 |
| 250,000 | As in the product | 2 | 131, 194 | 1,297, 1,105 | 36%, 31% | 37, 31 |
| | Hashed | 1 | 511 | 1,097 | 10% | 34 |
| | Hashed, and placement may split at once | 1 | 679 | 1,448 | 15% | 38 |
| | **Hashed, and spread beforehand** | 1 | 36 | 286 | None | 40 |

So spread records do lift the cap of one node, for about a quarter more CPU, since each debit then has a remote prepare. But from a cold start the hash only lessens the refusals, and the tail is no better. Placement takes several rounds to cut the row out,
halve the records and move their leases, and each step stops the payer. At 150,000 a second, with splits allowed at once, one node still took all the calls after four seconds.

To ship it, each id would also have to be looked for under its old key, for good, in the one range that has those keys. That was not built, and would cost part of the gain. A mistake there pays twice.

### Keeping the payer's lease still

In the four worst of the product's ten runs, the payer's calls changed nodes in the first seconds. I guessed that balancing had moved the lease, and [tried a rule](patches/five-prototypes-lease.patch), on 4fb17b39, that moves the node's other leases instead.

| Six alternating pairs, at 150,000 a second | p99, ms | Runs in which the calls changed nodes |
|---|---|---|
| Without the rule | 64, 40, 105, 310, 127, 62 | 1 |
| With it | 81, 59, 73, 61, 95, 130 | 2 |

That is no gain, and three scenarios of placement's toy cluster would not move the lease without the rule either. So something else may move it, such as [the judging of slow nodes](slow-nodes.md). The cause was not found.
In most of these runs the worst second was the first, before placement can act. Its cause was not found either; cold rows and fresh memory are the suspects.

## Lists for pairs of ranges

A batch sorts its tenure's prepares, votes and decisions by the entry that they await and the range that they go to. A list skips the router, travels in the frame, and reaches the other tenure unopened, after one check of that range's generation.
A list that goes astray is taken apart and routed. Nothing sends a lost one again, and admission control does not count its prepares.

On 35 to 40 ranges, a list held **1.3 to 1.7 steps,** much as [the arithmetic](lists-of-prepares.md#a-second-look) had said. So each step pays for most of an allocation and a header, which costs more than the router did. More ranges would make it worse.

## Commits and replies off the node's thread

The sessions' thread sorts plain commits into [the lists of reads](sessions-and-lists.md). A batch gathers records into lists of answers, each of which passes commit wait whole, and the sessions' thread sorts them by client.
So the node's thread opens neither, except when it runs a batch itself. The prototype has no bulkheads, and admits those commits as if they were reads. A real one would have to put that work back on some thread.

Even so, it took under 4% off the node's thread.

## One queue

One ordered map, keyed by a counter and the value that it must reach, holds three of the waits: effects for their entries, strong reads for their leader checks, and replies for the clock. Those are the waits that each request passes.
The waits for a sync, for a block of timestamps and for the engine, and the admission queue, stayed apart. A look at the head of one's own queue becomes a search of the map, and nothing is released any sooner.

## A bare generator

Single strong reads go to the client's task as one list a tick, and straight onto the connections. Their state is a slot in a ring, with no callback, no entry in the router and no timeout.
A message's answers are recorded under one lock and one reading of the clock. A rejected read goes the usual way. Each read is still a call of its own, so the servers have the same work.

| µs for a transfer with its reads, at 150,000 a second, alternating in one lab, under `perf` | The client | Bare |
|---|---|---|
| Three threads, the default | 13.0, 12.3 | 10.7, 10.1 |
| Two threads | 10.9 | 8.9, 8.9 |

At 350,000 a second that would free about 0.8 cores of 32. What is left is flat: waking threads, copying, the histograms and finding routes. A lost connection would hang the prototype,
and mending that means a second router.

## Not tried

- **The hostile mix** was only profiled. Reads of the past were about a fifth of the servers' CPU, and their largest item is stepping through a page (`Cursor::advance_to`), at 3% of all samples. [Its bursts](admission-by-delay.md#the-hostile-mix) still make its tail.
- **An HTTP read** was not looked at again. [cheaper-clients.md](cheaper-clients.md#the-gateway) has its profile.
