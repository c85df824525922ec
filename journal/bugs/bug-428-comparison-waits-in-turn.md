# Bug 428: a comparison of replicas read periods in turn, and merged ranges many times

Found by: the simulator (seeds 64001171, 64010899 and 64012550 on c8883fb3, and 64032996 with the fix of [bug 415](bug-415-chain-of-sweeps.md), all with `--archive --cold-starts`).

## How it showed

"A client's task never ended": the closing comparison of replicas, which is what `range verify` runs, needed over two simulated minutes. No answer was wrong.

## Cause

In each of those runs, placement merged the idle ranges into one while they were being compared.

- A listed range whose voter had been moved away was compared again, as the range that now held its first key. That was the whole merged range. So each range that had been absorbed went on to hash all of the ledger.
- Each of those comparisons took the archive's periods one after another, and each period passes over all the keys again. That is the mistake of [bug 390](bug-390-cross-check-waits-in-turn.md).

## Fix

A listed range compares only its own span, in whichever ranges now hold it. While fewer than eight steps are under way in all, a range takes further periods side by side.
The steps' hashes are now added, so their order does not matter. The code is in `crates/io/client/src/comparison.rs`.

Eight periods for each of eight ranges was weighed and not built. A node could then have 64 steps waiting, each with a deadline.

## Test

`ranges_that_merge_during_a_comparison_are_hashed_once`, in `crates/io/client/tests/client/operations.rs`, failed without the fix.
`a_comparison_of_replicas_does_not_wait_for_each_archived_period_in_turn`, in `crates/testing/sim/tests/archive/cross_check.rs`, took 1.3 to 1.5 s without it on four world seeds, and 0.4 to 0.6 s with it on 17. It allows 0.9 s.

Seed 64032996 fails without the fix, and passes with it.

## Cost

A cluster with few ranges and much archived history does as many steps at once as one with eight ranges. For a moment up to 15 can be under way.
