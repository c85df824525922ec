# Bug 374: a node wrote a backup's part outside its `backup_places`

Found by: a tester of the admitted limits (a model). 05fafd51 had it.

## How it showed

A backup's folder was moved, and a link left in its place, while a node's task was scanning. The node wrote its part through the link.

## Cause

It looked for links only before the scan, which can take ten seconds.

## Fix

It looks again just before it writes. The tester's script still failed then, so a file is also given its name only if its folder has not moved during the sync.
A link that is made between a look and the next system call is still followed. To close that, every file would have to be opened relative to an open folder, which the library for stores does not do.

## Test

`no_part_follows_a_link_that_was_made_after_its_task_began`, in `crates/io/backup/src/host/tests.rs`, which fails without the fix.

## Cost

One more resolution of a path for each part.
