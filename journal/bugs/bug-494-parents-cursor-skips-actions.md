# Bug 494: a parent's cursor skipped what a restored cluster had logged while blank

Found by: a tester of cursors (a model).

## How it showed

A standby was founded and given an admin's token. Its parent's action log was then read, and a backup of the parent restored there. The standby took the parent's cursor, and gave only the `restore` entry.
So a program that ships the log never learned of the live cluster's admins.

## Cause

A backup has no actions about the cluster or its tokens, and the standby's own keep their timestamps. So two logs can differ before the moment that their histories share, and a cursor was judged only by that moment.
The cursor that a refusal offered had the same fault, also for a reader that went from a restored cluster to its parent or its sibling.

## Options

| | |
|---|---|
| Take the cursor for the beginning | Its reader would get actions twice, and not be told |
| Refuse every ancestor's cursor of the action log | A recovery keeps those actions, so its readers would go back for nothing |
| Store in each gap whether it is a restore's | It needs a new stored type, and the gaps that exist would not say |
| **Look in the log itself** | Chosen. A restore is logged before it begins |

## Fix

Given a relative's cursor, the client first reads the actions about the cluster. If one lies at or before the shared moment, it refuses, and offers a cursor from just before the first. An ancestor's cursor is spared
unless the log has a `restore` from the moment at which the two parted, or later. A reader of one account, or with a confined token, gets no such actions, and is judged as before.

## Cost

One more scan of the directory's range, only for another cluster's cursor. A `restore` that was asked of a recovered cluster and refused also counts, so its parent's reader may be sent back without need.

## Tests

`a_cursor_of_one_side_of_a_restore_skips_none_of_the_other_sides_own_actions`, and `an_ancestors_reader_has_had_the_actions_about_the_cluster_unless_a_restore_has_come_since`.
