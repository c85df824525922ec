# Bug 1012: a saved layer that had lost its manifest was passed over, in a store that refuses deletions

Found by: a tester of suspected faults (a model), on real processes.

## How it showed

`backup --follow` saved a layer, and the store lost its manifest. A restore passed over it as unfinished, and exited with 0. So did a promotion.

## Cause

The only sign that a job had finished was that its claim was gone, and that store keeps every claim.

## Fix

A restore passes over only a folder that has marked itself as failed. For any other it refuses, and names `--at`. It first waits for a layer that `--follow` may have under way, and `--follow` marks that layer as failed on SIGTERM. A promotion passes over nothing unasked. [The design](../choosing-a-backup.md) says why no mark of success was added.

## Cost

If the backups' follower was killed within a layer, a restore waits 10 s, and needs a second command.

## Test

`tests/faults/backups/kept_claim_hides_a_loss.py`, and `only_a_later_folder_that_says_that_it_failed_is_passed_over` in `crates/io/backup/src/catalog/tests.rs`.
