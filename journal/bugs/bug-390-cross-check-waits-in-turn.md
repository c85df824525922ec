# Bug 390: a cross-check waited for each range of users' keys in turn

Found by: the simulator (seed 61003001 with `--cards --archive --stores --large-values`, on 718c53f8, and several more with `--archive --large-values`).

## How it showed

The cross-check at the end of the run had not finished after two simulated minutes. It was still making progress, and no answer was wrong.

## Cause

Each window of old history reads all users' rows, and each page of those waits until its timestamp has passed. The ledger's ranges were read eight at a time, but users' ranges one after another.
With an ε of 30 ms, a page took 0.12 s, and a window 4 s.

## Fix

Users' keys are cut into pieces as the other spans are.

## Test

`a_cross_check_does_not_wait_for_each_range_of_users_keys_in_turn`, in `crates/testing/sim/tests/transactions.rs`, which failed without the fix.

## Cost

One more look-up of routes. Each window still reads all users' rows.

## The archive's periods

Seeds 62011350, on a commit that never landed, and 63005764, on c8883fb3, also ran out of their two minutes. Both had all seven flags, and all their data in one range. No answer was wrong.

We first blamed the simulator's 128 KiB of memory. But the trace showed that each period of the archive, of some 45 ms, became a window of its own. A window took 25 pages of versions, in two chains, and windows come one after another.

A window now has up to 32 periods, which are read eight at a time. With only that change, the cross-check of seed 63005764 takes 26 s.
`a_cross_check_does_not_wait_for_each_archived_period_in_turn`, in `crates/testing/sim/tests/archive/cross_check.rs`, took 2.4 s without the fix and 0.9 s with it, and allows 1.5 s.

Each period still passes over the newest version of every row, which stays on the disk. Skipping those was weighed and not built: a scan that wrongly skipped the disk would miss history in silence.
