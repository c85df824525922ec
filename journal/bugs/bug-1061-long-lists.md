# Bug 1061: one refused call of 7 MiB took a node of 256 MiB to 422 MiB

Found by: a tester of bad input (a model).

## How it showed

A tenant's auditor sent a commit with 3.6 million additions of two bytes each. It was refused, but only once it had been decoded. A memo with as many tags did much the same.

## Cause

Only a commit's lists of operations and spans were bounded. The lists inside operations and memos were not, and an item can take twenty times its bytes.

## Fix

A client's call has one budget of fields, for all its lists together (`crates/core/types/src/wire/bounded.rs`). It is counted in the input, below serde, so a list that is added later needs no annotation.
Logs, peers and backups are decoded with no budget, so whatever an earlier release accepted is still read. A memo that is longer than any write's is refused before anything reads it.

| Weighed | Why not |
|---|---|
| A bound on each list | 1,800 operations with a thousand items each took the node to 255 MiB |
| The budget in each type's decoder | Stored memos of format 10 can have millions of items |

## Test

`a_clients_lists_are_bounded_together_and_nobody_elses_are`, in that file, and `tests/faults/ports/long_lists.py`.

## Cost

A subtraction for each byte of a number, in calls other than plain transfers and reads, which have a decoder of their own. Every commit has one more pass over its operations. Neither was timed by itself.
