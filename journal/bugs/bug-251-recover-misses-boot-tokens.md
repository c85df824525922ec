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

Testers of the fix (models) found [bug 351](bug-351-stale-boot-token.md).
