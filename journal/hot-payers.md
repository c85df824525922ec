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
