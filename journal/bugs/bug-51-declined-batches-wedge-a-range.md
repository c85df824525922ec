# Declined atomic batches stopped a range for good

Found by: the audit of 4ba760e.

## How it showed

150 clients each sent one batch with large metadata, whose payer had no money. The range then refused everything as `overloaded`,
also after a restart of every node.

## Cause

A decision does not say why a batch was refused, so each claim asked with a client's `Find`. A range whose locks are over the
limit refused that, and the claims were those locks.

## Fix

A claim asks with `QueryRefusal`, a step of the protocol, which is never refused. Its answer has no memo, so it is never shed
either. The limit on one id's waiting callers no longer applies to rows that ask about their intents. The limit on locks is now in
`Limits`, and half of the simulator's seeds shrink it.

## Test

`declined_batches_whose_claims_pass_the_limit_on_locks_still_end`.

## Cost

One more kind of message. It is smaller than the one that it replaces.

## Attempts to break it

Every place that refuses work as `overloaded` was read, in search of another limit that refuses its own relief. None was found. The queries
that end a lock pass the limits on locks, intents, waiters and open commits. The search did find [a hole in another fix](bug-63-credits-behind-a-doubt.md).

In the simulator, declined batches went both ways between two ranges, and one, two or all three nodes lost power, at five moments from 70 to 400 ms.
Every lock ended, and no balance changed: `declined_batches_end_although_the_power_is_cut_while_their_claims_pass_the_limit`.
