# Bug 415: the middle sweep of a chain starved

Found by: a tester of the fixes of contention (a model).

## How it showed

Clients kept sweeping A into B, B into C and C into D, with zones 20 ms apart and no fault. One sweep of the middle hop got no outcome in 20 s of retries.
05fafd51 does that with four clients for each hop. After the fixes of [bug 398](bug-398-barred-sweep-loses-its-place.md) and [bug 401](bug-401-opposite-sweeps.md), two were enough.

The simulator then showed more of the kind: one direction of two opposite sweeps, and a plain payment between two accounts that were both being swept.

## Cause

An account whose sweeps follow one another is never free, and nothing gave a request that needs two such accounts its turn.
A payment never waits while it has an intent. A sweep waits only for older attempts, so the longer it had queued for its payer, the surer it was to abort at its payee.

## Fix

A row now says when it turns an attempt away because another has the row to itself. A sweep that hears this once is *promoted*, and any other request the second time.
A promoted attempt keeps its age, and may wait with intents for any attempt but an older promoted one. No other attempt waits for it with intents. So waits have no cycle, and the oldest gets through.

A sweep that an older promoted one turns away *probes* that row: it queues there with no intent, and begins again when its turn comes. Otherwise two rows in one range would use up its retries in an instant.

In the simulator, with 10 ms between nodes, and a load of 2.7 to 6.5 s:

| Load | Longest wait before | After | Commits before | After |
|---|---|---|---|---|
| A chain of three hops, two clients each | The whole load | 0.5 s | 127 | 92 |
| The same, four clients each | The whole load | 0.8 s | 250 | 203 |
| Opposite directions, four clients each | The whole load | 0.5 s | 72 | 93 |
| A ring of three, three clients each | 0.6 s | 0.7 s | 105 | 85 |
| A payment between two swept accounts | The whole load | 0.3 s | 120 | 111 |

## What failed

At first these aborts counted against an id's retries. A transfer of ten legs has only three, and then loses its age. It starved in one of 1,160 graphs.

Weighed only by reading: taking rows in the order of their keys, which a sweep cannot, and having a row keep a place for whom it turned away, which needs a timer.

## Test

`crates/testing/sim/tests/sweep_graphs.rs` has those loads, and random graphs of sweeps, payments and payrolls. Without the fix, each of its tests had a wait of three times its limit.
`tests/faults/ledger/sweep_chain.py` is the case on real nodes.

## Cost

Such loads commit up to 28% fewer requests in all, as the table shows, since the slow hops now get their turns. A promoted payment holds up reads of its payer while it waits, as a sweep does.
Messages of the unreleased format 12 have three more variants. Nothing that is stored changes, so a new tenure does not know whose intents are promoted. A deadlock through such an intent would last 1.5 s.
