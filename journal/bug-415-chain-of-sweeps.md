# Bug 415: the middle sweep of a chain starves (open)

Found by: a tester of the fixes of contention (a model).

## How it showed

Clients kept sweeping A into B, B into C and C into D, with zones 20 ms apart and no fault. One sweep of the middle hop got no outcome in 20 s of retries.
05fafd51 does that with four clients for each hop. Since the fixes of [bug 398](bug-398-barred-sweep-loses-its-place.md) and [bug 401](bug-401-opposite-sweeps.md), two are enough.

## Cause

By reading, a sweep ages in its payer's queue, so its credit is too old to wait at the payee, and aborts. Its retry gets a new age, and goes to the back of the first queue.

## What was tried

Nothing yet. Those fixes stay, since without them two hops alone starve, and so do sweeps in opposite directions.

## Test

`tests/faults/ledger/sweep_chain.py` is expected to fail.
