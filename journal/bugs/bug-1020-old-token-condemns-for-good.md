# Bug 1020: a token of 2fc6029d condemned a current disk for good

Found by: a tester of suspected faults (a model). It is what [bug 443](bug-443-current-disk-on-an-old-machine.md) left, and a reboot did not clear it, as that entry says.

## How it showed

Nodes of 2fc6029d were replaced on other machines, and upgraded there. Their volumes went back to the first machines. Nothing served, even after every machine had rebooted.

## Cause

Such a token has no generation, so its store of another lineage was always taken for the disk's successor. The first start then gave the disk a new lineage, for good.

## Fix

A token with no generation names a store that was last vouched for under 2fc6029d or earlier. No cluster goes back to those releases. So that store is earlier than any disk that has served under a later release.
The note `books-open` shows that: only later releases write it, only once the node has read its cluster's books, and a rollback takes it back with the store.

| Weighed | Why not |
|---|---|
| Any log that has a vouched generation is later, as the tester proposed | 2fc6029d kept that in its log too. A rollback just before the upgrade would pass, which is bug 437 |
| The data directory's format mark | A start writes that before it judges the store, so a second start would pass a rollback |
| The time at which the token's file was written | It is by the machine's clock, and generations are not |

## Test

`a_token_of_format_11_is_earlier_than_a_disk_that_has_served_since`, in `crates/io/server/src/boot_token.rs`, and `tests/faults/upgrades/old_token_condemns_for_good.py`.

## What is left

A volume that comes back before it has served under a later release is still condemned by such a token, since it looks just like an old image. Reboot that machine before the first start.
