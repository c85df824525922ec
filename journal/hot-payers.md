# A hot payer stays with its records

**Decision.** Records keep their keys. A payer whose ids come in order is never cut off from them, and a range that serves little but one payer does not split while its node keeps up.

**Status.** In use. It builds on [hot-accounts.md](hot-accounts.md) and [admission-by-delay.md](admission-by-delay.md).

## The problem

A transfer's coordinator is the leaseholder of its record, whose key is the payer and then the id. Placement cut a hot payer's row out into a range of its own, and then split its records.
That spreads random ids. UUIDv7 ids, which we advise, all go to the last range. Its node then had the worst of both: every call, and a remote prepare for the payer's row as well as the payee's.

## Options

| Option | Verdict |
|---|---|
| Put a hash of the id in the key | Not built. Random ids show what it would give, below. Every stored record would need a new key, or a second look-up in the one range of its old key. So would the cause in each version, the archive's files and backups. It would also cost ordered ids their way past the filters |
| Let the payee's range coordinate, and claim the id under the payer | Not built. It keeps the keys, and spreads the calls. But it changes who decides a transfer, and the payer's node still has a prepare, a vote and a decision for each |
| **One coordinator, beside the row** | It needs no split at all, so a cold start has none. One node caps the rate |

A leaseholder samples a busy payer's ids. They count as in order if the median of the older half leaves seven eighths of the newer half on one side. So counters, rising or falling, are treated as UUIDv7 is.
Once the node is overloaded, a payer with scattered ids is split as before.

## What it did

A new lab was offered 150,000 a second for 8 s: `tallydb bench --workload hot-payer --no-reads --no-audits --accounts 300000`. The machine was shared, the data was on `tmpfs`, and every answer was checked. **Each row is one run.**

| Cores | Ids | Build | Committed/s | p50, p99 in ms | The worst p99 after the second second |
|---|---|---|---|---|---|
| 16 | UUIDv7 | f52805e6 | 80,000 | 780, 1,283 | 1,311 |
| | | Windows alone. The coordinator's thread was 95% busy | 121,000 | 374, 1,029 | 1,049 |
| | | 63dc1963, with an account's limit fixed at 2,048 | 139,000 | 467, 613 | 623 |
| | | 63dc1963, splitting round the payer and its records | All | 20, 79 | 84 |
| | | 63dc1963 | All | 19, 157 | 47 |
| | Random | f52805e6 | 118,000 | 655, 1,133 | 1,163 |
| | | 63dc1963, spreading the records at once, as a hash would | All | 29, 209 | 234 |
| | | 63dc1963 | All | 23, 89 | 51 |
| 29 | UUIDv7 | 38c6e1e0 | All | 16, 42 | 29 |

The first second has most of the tail, and varies more than the last two builds for UUIDv7 differ. The payer's node is near its limit, with its thread 86% busy, so 250,000 a second would need the records spread.

My guess had been that keeping the records beside the row would be enough. It gave about 140,000 a second, until the node's thread stopped waiting for its tenures.

## Its limit now

On 4bfc0079, from a cold start on a quiet machine, in one run each:

| Offered/s | Committed/s | p50, p99 in ms | The payer's tenure thread; its node's |
|---|---|---|---|
| 150,000, with LTO and 5 million accounts | All | 18, 32 | 12%; 62% |
| 150,000, with no LTO and a million accounts, as below | All | 13.5, 23 | 9%; 81% |
| 220,000 | 218,000 | 97, 234 | **87%**; 51% |
| 300,000 | 216,000 | 643, 944 | 81%; 59% |

So the must holds, and **the limit is one tenure's thread,** at 4 µs for a transfer. Averages over a run had shown no thread half busy, since the lease of an overloaded payer keeps moving. The last three rows' shares are of each thread's busier moments, at its 80th percentile.
A second thread for sessions changed nothing. At 50,000 a second no function of a tenure has over 6% of its time, so the aim of 300,000 needs the records spread, or [transfers that are never objects](cheap-tenures.md#not-built).

## Two other costs of a cold start

**The backfill of pointers** for [bug 201](bugs/bug-201-one-id-charged-twice.md) runs on a new cluster too, and each transfer takes a slow way in until it ends. It waited 3 s to take over from a scan that nobody had begun.
It then waited for each range's safe time in turn, and read all that had come meanwhile. It now starts at once, and takes all its timestamps then. The first 5 s of the standard mix at 250,000 a second went from a p99 of 1,471 ms to 63.
One later lab of two still refused 18,000 transfers, when it was offered 350,000 a second straight after its accounts were opened. A cluster that knew it had never held format 9 would need no scan.

**A split emptied the cache of rows.** The tenure that ends now passes on up to 16,384 rows that were used in the last 2 s. The left half takes them if the same leader opens its next tenure, and the right half if its log is still empty
when that node is elected. So no other node can have written them. In the simulator neither half then reads those rows from the engine (`neither_half_loads_its_rows_again`). **The gain on real nodes was not measured.** A lease transfer still starts cold, but [soon warms itself](preloading.md).
