# Bug 140: a revoked token paid after its node's machine was suspended

Found by: not recorded.

## How it showed

A node was frozen for 65 s with its monotonic clock, as when Linux suspends. A token was revoked 3 s into that. On waking, the node committed
six transfers for the token, although `token_grace` was 60 s.

## Cause

The age of the cached list of tokens was measured by `Instant`, which does not count a suspension.

## Fix

It is measured by the machine's uptime, `CLOCK_BOOTTIME`, as leases are.

A hypervisor that hides a pause from every clock of its guest also hides it from this one. The node then goes by its old list until its next read of it,
which is due within a second. If it wakes cut off from the directory, that lasts for what was left of `token_grace`.

## Test

`tests/faults/suspended_tokens.py`. `the_list_of_tokens_ages_by_the_machines_uptime` pins the clock that is used, and needs no suspension.

## Cost

None.

## Attempts to break it

By reading only: the other uses of `Instant` set timeouts, pace work, or decide how long a silent peer keeps its claim. No answer rests on one.
