# Bug 57: an admin could restore into a live cluster, unlogged

Found by: the audit of 4ba760e.

## How it showed

An admin sent the steps of a restore to one blank range of a live cluster. The books no longer balanced, and the action log had no
entry. A version at the last timestamp but one then made each leader of that range panic.

## Cause

Only a step at the very first position was logged. A range knows only that it is blank itself, and the order of a restore's steps was
left to the client. Items were checked only for the last timestamp.

## Fix

Every step that can change a range is logged, and the steps share an entry while no other action comes between. The server takes no step
beyond the shutting until it has seen every range shut for that backup. It refuses a backup from the future, and an item that is
later than its backup. An admin can still restore a forged backup into an empty cluster, and that is logged.

## Test

`a_blank_range_of_a_live_cluster_takes_no_backup_and_the_attempt_is_logged` in `crates/tallydb/tests/ports/actions.rs`, and
`a_restore_loads_nothing_later_than_its_backup` in `crates/core/ledger/tests/user_keys_admit.rs`.

## Cost

Each node that takes a restore's steps asks every range once. Each of its sessions reads the action log once a second, so every step now needs
the directory's range.

## Attempts to break it

The reproduction was run again, and holds. The tests of interrupted restores pass.

**A range that was only shut still took items.** Steps in other orders, on three real nodes, showed it. An admin shut one blank range of a live cluster, loaded an account
with 1,000,000 into layer zero, and called the restore off. That was logged, but the books no longer balanced. Layer zero has no data, and now a load into it is refused:
`a_restore_loads_nothing_into_layer_zero`.

The steps were tried again in their present encoding. A blank range of a live cluster could be shut, and took no further step. In an empty cluster, an admin shut every range, moved one
on, and called the restore off in others, which then served. Every turn was logged, and the books balanced.
