# Bug 385: holds in force took a node beyond its memory

Found by: a tester of the admitted limits (a model).

## How it showed

Two million holds on 16 pools took a node of 256 MiB to 483 and 497 MiB, where 307 are allowed.

## Cause

A leaseholder keeps an [index](../many-holds.md) for each account with more than 16 holds. Those counted against no budget, and went only after two idle minutes.

## Fix

All of a node's indexes share a budget that follows `memory_mib`. If they would exceed it, the node ranks them at each heartbeat: first those that writes wait for, then those in memory, by their last use, and then the rest.
One that gets no room is dropped, and its row goes by its summary, as it does under a new leaseholder. Plain eviction would not have done, since every write to such a row starts a rebuild, and nothing bounded the rebuilds.

The same load now peaked at 252 MiB, on a debug build.

## Test

`pools_whose_indexes_do_not_fit_together_take_turns` and `tests/faults/growth/many_holds_memory.py`. Two thirds of the simulator's seeds have room for next to no index.

## Cost

On a node with more holds than its budget, a capture or a void may wait for its pool's index to be rebuilt, behind other pools'. A row with no index makes no checkpoint, which led to [bug 406](bug-406-pool-without-checkpoint.md).
