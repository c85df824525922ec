# A merchant's pile must not hold up its node

**Decision.** A successor inherits locks without sorting them into trees, and asks about them in turns. Sweeps pass over the intents that have their decisions. A row that still settles keeps the node's memory for its pile, however far it lags.

**Status.** In use. It follows [frozen-payers.md](frozen-payers.md). With it, [forty machines](forty-again.md) carried 600,000 transfers a second.

## The problem

On forty machines at 600,000 transfers a second, 10 to 42% of transfers failed, in two ways.

- **The merchant's lease moved with its pile.** The new leaseholder's own thread was then held for so long that it lost all its leases, and the merchant moved again.
- **One coordinator was starved, and not silent.** Its decisions came over 1.5 s late. The merchant's row then counted as in doubt, and took only 180,000 intents, which was one second of its credits. That cause was found by reading.

## What a pile cost

`examples/pile.rs` with 500,000 intents, three runs of each build in turn on a busy machine, in ms:

| On the node's thread | Before | After | By |
|---|---|---|---|
| Inheriting the pile | 889, 1,101, 531 | 241, 276, 264 | A slab in place of two B-trees |
| Questions in the successor's first turn | 500,000 | 4,096, and as many at each tick | |
| A sweep of the successor's, ten times a second | 25, 38, 21 | 8, 7, 9 | No hashing for each intent |
| A sweep of a leaseholder whose pile is decided but for its front | 8, 17, 8 | 0.0, 0.0, 0.1 | A mark for each intent that still needs sweeps |

Marks are set as an intent is added, and cleared only by a sweep, so a transfer pays one instruction for them. The safe time needs no unmarked intent: each lies behind a marked one, or in a row for which the redo had no room.

Inheriting is still one step, of half a microsecond for each intent. Moving it to a tenure's thread would gain nothing by itself, since the next sweep would wait for that thread.

## Not built

- **Aborting an attempt when one of its rows asks, while another has not voted.** That would free the merchant when a third range is down. Nothing showed that case on the forty machines.
- **Watching a row because it has a pile,** so that its votes become revocable with no reader. A starved coordinator's retries are firm, and would hold the row just as long.

## The model

The model of commits now has a credit that settles before its record, on a confirmation or an implicit commit, and another payer's credit behind it. It holds in five configurations of 23,891 to 122,620 states, two of them with overlapping leases.
Each of three rules, left out, breaks a promise: the intent stays; a successor does not settle it again; and the successor goes by the commit timestamp, and not the prepare timestamp.
