# Bug 372: an empty cluster's backup hid the books, and `restore` reported success

Found by: a tester of the operator's tools (a model).

## How it showed

A new cluster was backed up while it was empty, and again after a restore into it. `restore --at` an early moment then gave empty books, or refused the moment.
Likewise the follower of an empty cluster added layers above another cluster's real backup, and a plain `restore` took those.

## Cause

Other books may join a place that has only empty backups. But a restore went by timestamps alone, and a follower looked for other books only once an hour.

## Fix

A restore passes over an empty backup whose books are not those of the newest backup with contents. A series looks for other books again just before it saves its first backup with contents.

## Test

`no_empty_backup_of_another_cluster_hides_the_books`, in `crates/io/backup/src/catalog/tests.rs`, and `a_backup_fails_if_other_books_take_its_place_meanwhile`, in `crates/tallydb/tests/ports/backup/histories.rs`. Both fail without the fix.

## Cost

One more listing for each full backup.
