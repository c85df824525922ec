# Lists of prepares, and what a tenure's time goes to

**Decision.** Prepares and votes stay single calls through the router. A decision skips the router's table, and a row's timeline keeps intents and waiters apart. **Status:** the lists were not built. Prepares, votes and decisions now [travel as bytes](steps-as-bytes.md).

## The question

Transfers within one range take 32 µs of server CPU, and those across ranges 44. The plan was to win 4 to 6 of those 12 with one list of prepares, votes and decisions for each pair of ranges, sent past the router, with no reply to a decision.

## Why the lists were not built

- A decision has no reply already.
- By arithmetic, the lists would be empty. At 300,000 transfers a second, a time slot of 3 ms has about 1,000 prepares, and 67 ranges make 4,422 pairs. Even those to the merchant come four to a list. The batch that exists is the frame between two nodes.
- The whole router, which on a node serves little else, took 2.2% of the servers' CPU, or 1.5 µs. Bypassing it would mean a second mechanism for redirects, silence, detours and relays.

A list from one *node* to one range would hold about three prepares, and fifty for the merchant. It might save a tenth of the node's thread, and is untried: its votes must be gathered, and a split must be able to cut it.
Most of the 12 µs is probably the staging record and the intent, in two logs of five replicas each.

## What was done instead

Five nodes and the generator on 16 cores of a shared machine, the standard mix at 140,000 a second on 500,000 accounts, an optimised build without LTO, with every answer verified.
Figures are shares of all the servers' samples in one profile of each build. Copying and allocation count towards their callers.

| Change | Code | Before | After |
|---|---|---|---|
| A decision whose leader is known is sent without being entered, cloned and removed | The router, on the node's thread | 2.21% | 1.67% |
| An intent commits in place, and waiters lie unboxed in a list of their own | Timelines | 1.98% | 0.94% |

Together that is about 1 µs of 68, which whole runs cannot resolve here: they took 96.7 and 95.1 s of CPU before, and 94.9 and 97.9 after. The second profile also caught a flush, which lowers its shares by a twentieth.
The timeline's part should matter more than its size, since the longest timeline is the merchant's, whose tenure runs on one thread.

## What is left

The transaction code is 13% of the servers' CPU, and flat. Its largest item, at 2.3%, is the prefetching of rows, intents and ids, which is where the cache misses are paid.
A busy row takes about a dozen lines: its entry, its timeline, and the ends of two lists. Keeping one intent inline in the row would be the next step.
In the router, the largest item is dropping a prepare's shared operation, at 0.4%.

## A second look

The lists were counted again, by drawing the standard mix at 350,000 a second on 67 ranges:

| Prepares in a list, on average | In a turn of 1 ms | 1.75 ms | 3.5 ms |
|---|---|---|---|
| From a range to a range | 1.2 | 1.3 | 1.5 |
| From a node to a range | 2.2 | 2.8 | 4.3 |

The sender must still route each prepare. So a list saves only the receiver's finding of the range and its queueing, which are 1.1% of the servers' samples for all calls together. Neither kind was built.

The profile did show that dropping an answered request waited for its operations, and so did measuring a frame. The router and the splitter now prefetch them. In one profile of each build, at 200,000 transfers a second
with no reads, dropping and prefetching went from 0.55 to 0.27% of all samples on the node's thread, and from 0.8 to about 0.2% in the generator. Encoding operations went from 0.3% to under 0.1%.
