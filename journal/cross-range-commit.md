# Committing across ranges

## The problem

Almost every transfer touches two ranges. Classic two-phase commit replicates twice in a row before
it can answer. Answering after one round, once every prepare is durable, is well known. Its price is
recovery: the decision is implicit, and the bugs that CockroachDB and TiKV shipped are nearly all
there. A prepare lands after recovery found it missing; a record is deleted and its intent looks
aborted; an earlier attempt's intent satisfies a later one.

## Options

The starting design had recovery write a durable *bar* for each missing prepare, gave prepares an
expiry that votes and bars outlive, and kept each decision until all participants had acknowledged
it. That is four kinds of state, each with a collector, each travelling through splits and merges.
None of it was built, because working through it on paper showed that each had a cheaper equivalent.

| Danger | Starting design | Chosen |
|---|---|---|
| Recovery aborts, a late prepare lands, the old coordinator says "committed" | A durable bar | Only a tenure counts votes, and it does so inside its lease. The next starts after that lease has ended in true time. |
| A decision is collected while an intent still needs it | Acknowledgements, then collection | The record that stops duplicates is kept for good anyway. It names its attempt, and is the decision. |
| A late copy of a prepare lands after the first has settled | Expiry, and votes that outlive it | The row's floor is by then at the commit timestamp, so the copy is stamped above it. An intent above its own commit timestamp is dropped. |
| Ranges split under a transaction | Prepares grouped by range, and regrouped | One prepare for each row, routed by key. Frames batch them anyway. |

What is left in a range's replicated state is two maps, intents and claims, and a split divides both
by key. A participant does not even log that it was told "commit": it logs the version when it can
work out the running total, and a successor that finds the intent simply asks again.

The cost is that the clock now guards atomicity as well as order. With bars, a clock that lies beyond
its bound breaks only real-time order and reads. Here it could also let two coordinators overlap. The
window is the lie itself, at a failover; see [promises.md](../docs/promises.md).

## Who computes

The leaseholder executes in memory, ahead of its log, and logs blind writes. The alternative is to log
commands and have every replica execute them, which makes each of five replicas read two balances per
transfer, or cache all of them. Bytes in the log are cheaper than that. It also makes apply too simple
to diverge, and lets one mechanism, dropping the tenure, serve crashes, hand-overs, splits and merges.

## What went wrong

- Running ahead of the log means that every effect must name the entry that it depends on. I first
  tied a read only to entries that wrote a *version*. But a read that passes an intent because the
  range's own coordinator has just aborted it depends on that abort: if the entry is lost, the
  successor finds every row prepared and commits below the read. Found by rereading, before it ran.
- I expected to need a special case for a lease that lapses and is then renewed. It is simpler and
  safer to end the tenure, so that no tenure ever misses an input and carries on.
