# Bug 218: a transaction was declined on a scan that had gone stale

Found by: the black-box suite, with no fault. The fix of [bug 201](bug-201-one-id-charged-twice.md) brought it, and no release had it.

## How it showed

A general transaction scanned some keys, and had a transfer with two debits. It was declined at a timestamp 2 ms after a key in its scan had changed. That must be a conflict, which leaves the id free.
A scenario that aims at the race gave 33 wrong declines in 444, all after scans and none after plain reads.

## Cause

Such a transfer claims its id under the second account. If the claim is stamped above the refusal, the refusing row is asked again, and the decline takes that later timestamp.
The scans had been checked at the earlier one. Only atomic batches had claims before, and they cannot scan, so the two steps had never met.

## Fix

The scans are checked again after a refusal is confirmed (`txn/src/coordinator/round.rs`). That is one more round trip, only for such declines.

## What let it through

About 1,000 seeds of the simulator passed with this bug, and so did an attack on bug 201 that used only transfers and holds. When a change gives an old mechanism a new user, list what else that user can have.

## Test

`a_decline_that_is_confirmed_above_a_claim_rests_on_no_stale_read`, and the black-box scenario *declined-readers*.
The first draft of the scenario passed without the fix: a claim lies above the refusal only if something has read its id first. With look-ups beside it, it fails without the fix.

## Attempts to break it

4,000 general transactions went through gRPC, on three nodes with clocks 20 ms fast and slow. Each scanned a span, while another client put or deleted a key in it and a third looked its id up.
Each had a transfer with two or three debits, which was bound to commit, or to be declined: for want of money in the payer or in another account, for a frozen or an unknown account, a taken reference, or too large a reversal.
2,298 were declined and 316 committed, all below the rival's write, and a retry of each got the same answer. The other 1,386 were conflicts, and left their ids free.
