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

## What is left

Seed 62011350 with all seven flags, on a commit that never landed, also ran out of its two minutes. All its data lay in one range, and it had checked history up to its 22nd second, at a steady pace.
Each window walks the pages of all keys again, and the simulator's 128 KiB of memory and tiny archived periods made the windows a fraction of a second long. No answer was wrong.
A cure is a scan that skips the pages outside its window. That was not built, and the time limit was left as it is.
