# Bug 302: a sweep got no outcome while its payer's holds kept expiring

Found by: two testers (models).

## How it showed

With zones 20 ms apart and 500 expiries a second, a sweep to a busy payee was `outcome_unknown`.

## Cause

A measuring holds until the next expiry. A busy payee votes its own present, which is a trip later. Each attempt was stamped at the present, lost the same race, and was retried without end.

## Fix

From the second such miss on, the next attempt is stamped ahead of the clock, by one and a half times what the last one needed, and at most a second. The first miss does not count, since one stall would delay both accounts for nothing.
The attempt keeps its true age, or it could not close its payer's queue. After twelve retries that were late or barred, the coordinator gives up as it does under contention.

## Test

`a_sweep_commits_while_its_payers_holds_keep_expiring`, in `crates/testing/sim/tests/declines/sweeps.rs`, which failed without the fix.

## Cost

The sweep, and the next commits on both its accounts, wait for that later timestamp.
