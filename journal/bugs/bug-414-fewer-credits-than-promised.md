# Bug 414: a node can take fewer credits behind a doubt than are promised

Found by: the fixer of [bug 407](bug-407-credits-behind-a-doubt-memory.md) (a model), whose fix causes it. It ended as a stated limit.

## How it showed

Credits to an account with a transfer in doubt are promised to commit until their range has 180,000, or 28 MiB. Nodes of 256 MiB took 70,007 in two ranges, and refused the rest.
By the limits' arithmetic, it takes about 3 GiB to be sure of one full range, and a default node has room for one or two.

## Cause

Such credits stay in memory on every replica, and a node now refuses them rather than outgrow its memory. That fix stays, since a node that is killed for its memory stops all its ranges.

## What was tried

Saving a range's state copies its locks several times. A build encoded the state and the engine's manifest into buffers of the right size, and had the manifest share the state's bytes.
With that, and the budget raised from a 64th of the memory to a 22nd, 179,277 credits took nodes of 256 MiB to 367, where 307 are allowed. It kept neither the promise nor the bound, so none of it was merged.

Fewer copies cannot be enough. A leaseholder takes about a kilobyte for each intent, so one full range is about 180 MB, and a node can have any number of ranges.
To keep the promise on any node, committed credits that cannot settle yet would have to wait on disk. That was not built.

## The limit that stays

No node can keep a number of credits in memory that does not depend on its memory, so the promise was wrong. The refusal is true, and changes nothing. The promise now names the node's limit too, which
[the page on capacity](../../docs/operators/capacity.md) states: a 64th of `memory_mib`, for all its ranges together.

## Test

`tests/faults/growth/credits_behind_a_doubt.py --promised` asked for 180,000 credits on nodes of 256 MiB. It now asks for as many as fit in a 64th of that.
