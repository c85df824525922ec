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
A token is its own if it has its cluster and id, and names a data dir that is the present one or has no store left. Such a token goes at the start.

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

The first fix left clones. A tester (a model) pointed `data_dir` at block-by-block clones while the old volumes stayed mounted, committed 20 payments, and pointed it back. The old volumes were trusted, and had none of them. 05fafd51 does the same.

A node now deletes every other token of its cluster and id, before it first stores one that says that a leader has vouched for its store. That is before it acknowledges an entry.
A rehearsal has another name, and no leader vouches in a cluster of copies under the old name, so neither costs the originals anything.

| Rejected on paper | Why |
|---|---|
| Delete a token if the copy guard matches too | A copy of the files, or an empty data dir, also takes a store's place |
| Delete all at the start | A copy that is started by mistake would cost its original the token |
| Spare the token of a store at another address | A node can change its address along with its data dir |

`only_the_store_that_served_last_keeps_its_token` and `tests/faults/recoveries/cloned_volumes.py` test it.
A token on another machine stays, as does one that the node cannot see or may not delete. And without tokens, old volumes on all nodes still look like a blackout, which is outside the fault model.

## Cost

A node lists the folders of all memory file systems at each start that finds no token of a store that has served, such as the first after a reboot. That was not timed.
Two clusters of 0.1.0 that share a name, a machine and a user delete each other's tokens, so their restarts can count as reboots. For that reason, the tests that open one fixture take turns.
