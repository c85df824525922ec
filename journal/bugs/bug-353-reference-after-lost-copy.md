# Bug 353: a payment with a reference ended in doubt after a failover

Found by: a tester of the fixes to answers (a model). No release had it.

## How it showed

On a secure cluster, a tenant paid with a reference that a stranger had used too, while the payer's leaseholder was paused. All four such payments ended as `outcome_unknown`, "the cluster's answer could not be understood", though the new leaseholder had answered.

## Cause

Since the fix of [bug 240](bug-240-doubt-at-first-overload.md), the router reports a conflict behind a lost copy as `Stopped`. A gateway's bet on a name or a reference knew only the plain conflict, and passed this one on as the answer.

## Fix

Those loops make the bet again after either, and stay in doubt about the lost copy.

## Test

`a_bet_that_is_lost_behind_a_lost_copy_is_made_again_and_stays_in_doubt`, and `tests/faults/access/reference_after_lost_copy.py`, which failed without the fix.

## Cost

None is known.
