# Bug 251: under the shipped unit, `recover` never found the boot tokens

Found by: a reviewer of the host's assumptions, and a tester of leads (both models).

## How it showed

Only the directory lost its majority. The plan said that 3 of 3 ranges might lack commits, the cluster stayed shut with nothing torn, and the backup at its cut had 0 of 100 acknowledged transfers.

## Cause

The unit names the runtime directory in `RUNTIME_DIRECTORY`, which a shell under `sudo` lacks. `inspect` made an empty token in `/dev/shm`, took that for a reboot, and said nothing.
The runbook's test gave nodes and operator one environment.

"I could not tell" passed for "there is none" elsewhere in the data dir too: a failed `stat` of `replaced`, `store` or `identity`; an unreadable or damaged `decommissioned`, `drains`, `suspect` or `recovery`;
a copy guard whose count did not parse; and `addresses`, from which a plan learns which nodes to ask about.

## Fix

A node notes its token's path in `token-path`. `recover` reads the token there, and neither creates nor locks one. On a disk with no such note it looks in `/run/tallydb` first.
A start with no `runtime_dir` takes over the last process's token. `inspect` and `plan` name each store that has none.

All of those files are now absent, sound, or an error (`data_dir/notes.rs`), and those that are parsed have a checksum. A node rebuilds `addresses` and `token-path`.

Putting `runtime_dir` in the shipped settings was rejected. It misses files that are installed already, and after a reboot the user `tallydb` cannot create `/run/tallydb`, so `inspect` would fail.

## Test

`an_inspection_finds_the_boot_token_in_any_environment_and_the_plan_names_stores_with_none`, in `crates/tallydb/tests/lab/recover.rs`, and the tests of `data_dir/notes.rs` and `boot_token.rs`.

## Cost

One small synced write at a node's first start. A node whose `decommissioned`, `drains` or `recovery` is damaged stays down until an operator deletes the file.

## Attempts to break it

A tester of the fix (a model) changed `runtime_dir`, and then rolled the volumes back with no reboot. The old note named the abandoned token, which matched, and the plan claimed every commit with 0 of 20 transfers left.
A node now deletes the token that it leaves behind, and `recover` believes neither of two that differ. The test is `a_disk_that_is_rolled_back_finds_no_token_in_a_runtime_dir_that_the_node_has_left`.

Another tester (a model) did the same across the upgrade. Format 10 noted no path, so the old token stayed. A node with no note now deletes its token from both default directories.
The test is `a_token_whose_path_was_never_noted_is_not_left_in_a_default_directory`, which fails without that.

**Still open:** if 05fafd51 had a `runtime_dir` of the operator's choosing, and the first start of this release has another, nothing says where the old token is (`tests/faults/upgrades/rolled_back_across_upgrade.py`).
Believing no token on a disk without a note would bring bug 251 back for every disk of 05fafd51.
