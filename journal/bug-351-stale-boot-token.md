# Bug 351: `recover` believed a boot token that the node had left behind

Found by: two testers of the fix of [bug 251](bug-251-recover-misses-boot-tokens.md) (both models).

## How it showed

The first changed `runtime_dir`, and then rolled the volumes back with no reboot. The abandoned token matched the old disk, and the plan claimed every commit with 0 of 20 transfers left.
The second did the same across the upgrade from 05fafd51. By reading, a change of `data_dir` did it too, since a token is named after that path.

## Cause

A token says that its store has forgotten nothing, and not that no later store took its place. The later store's token normally overwrites it, but not at another path.

## Fix

A node whose disk does not name its token's path deletes its other tokens, and `recover` believes neither of two that differ.
A disk of 05fafd51 or an emptied one does not say where those are, so the node looks through the machine's memory file systems (`server/src/boot_token/search.rs`).
A token is its own if it has its cluster and id, and names a data dir that is the present one or has no store left. So a node on a copy leaves the original's alone.

| Tried before, or rejected on paper | Why not |
|---|---|
| Delete only the token that the disk names | Format 10 names none |
| Also delete it from both default directories | It missed a `runtime_dir` that was set by hand |
| Believe no token on a disk without a note | That brings bug 251 back for every disk of 05fafd51 |
| Have `recover` search for a newer token | Whoever rolls the settings back may well delete the new directory |

A token on a file system that the node cannot see, such as one that only its last container had, stays. To the node that is another machine's memory. So the runbook says to empty such a directory.

## Test

`a_token_whose_path_was_never_noted_is_not_left_in_a_directory_that_was_set_by_hand` and `a_data_dir_that_moves_leaves_no_token_behind_but_a_copy_leaves_the_originals`, in `crates/io/server/src/boot_token.rs`, fail without the search.
The cases are `tests/faults/recoveries/rolled_back_token_path.py` and `tests/faults/upgrades/rolled_back_across_upgrade.py`.

## What is left

A tester of the fix (a model) pointed `data_dir` at block-by-block clones while the old volumes stayed mounted, committed 20 payments, and pointed it back. The old volumes were trusted, and had none of them. 05fafd51 does the same.
A node spares a token whose data dir still has a store, so that a copy costs its original nothing. The tester proposes to delete it if the copy guard matches too. That has not been tried.
`tests/faults/recoveries/cloned_volumes.py` is expected to fail.

## Cost

A node lists the folders of all memory file systems at its first start, after a change of either directory, and at each start with no usable `runtime_dir`. That was not timed.
