# Bug 279: after a restore, the feed took a full page's cursor from beyond the restored moment

Found by: a tester of the admitted limits (a model).

## How it showed

The old cluster ran on after the restore. Its consumer was a page behind, had seven transfers that the new cluster lacked, and was served there.

## Cause

Outside a gap, a full page's cursor was its last change's timestamp, with no mark. [An earlier try](../histories.md#getting-a-consumer-through-the-gap) at marking it had met two failures.

## Fix

Every full page runs on to a marked cursor, as pages in a gap did. Marking only where there is room would leave a busy cluster's cursors bare. A page that is full by size goes back to its last mark instead. The two failures:

- **A restored cluster gave another page than its original.** A cursor now has the mark of the oldest ancestor that shares it.
- **A restore to a page's last change refused that page's cursor,** which lies up to 1 ms later. The restore now compares the backup's checksums at the two moments. If they agree, it records an empty gap that says that this cursor is shared. Moving the real gap's start would have let reads in at moments that were not restored, and a new field would have changed a stored type.

## Test

`a_full_pages_cursor_is_taken_only_if_the_restored_books_have_all_of_the_page`, in `crates/tallydb/tests/ports/backup/gaps.rs`, and the properties in `crates/core/ledger/tests/feed.rs`.

## Cost

A page may exceed `limit` by the changes of under a millisecond. No cursor can both lie between two adjacent nanoseconds and have a mark, so the strict limit had to give. A restore with `--at` reads the backup's history once more.

## Since then

The overrun was [bug 357](bug-357-page-over-its-limit.md). Its fix gives full pages another mark, also those that are full by size, and says what is left.

That was a page whose limit falls between two nodes' changes with no mark between them. Only a poll without `wait_ms` is promised a full page. Any other page now goes back to its last marked cursor
(`Cursor::page_to_a_mark`), and that covers streams, the libraries and `tallydb feed`. It keeps its commits until it has ended; that cost was not measured.
The tests are `a_page_that_may_be_short_has_a_mark_though_five_nodes_stamp_at_once` and `tests/faults/backups/crowded_page_cursor.py waiting`, which failed without the fix.

## What stayed open

A poll without `wait_ms` can still get a cursor with no mark (`crowded_page_cursor.py at-once`). So can a page whose changes all lie within 1,024 ns, such as one with a `limit` of 1
(`known_issue_279_a_page_that_ends_between_adjacent_nanoseconds_has_a_mark`). Such a page must have exactly `limit` changes, so if the next is a nanosecond later, there is only one cursor that it can have.
The restored cluster knows nothing of that change. It could refuse the cursor only by refusing every time that a commit might have, which is nearly all of them ([bug 394](bug-394-plain-time-has-a-mark.md)).

Either of two weaker promises would end it: that a page may exceed its limit by the changes of one microsecond, or that a consumer must name its history.

## The end of it

Neither was needed. The marks are gone, and [a cursor carries its history](../cursors.md). The same hole was in the action log, in `tallydb feed --after`, and in the cursors of statements, tags and open holds, none of which needed any crowding.
`every_list_refuses_a_cursor_of_the_parent_that_ran_on_and_takes_its_own` and `crates/core/ledger/tests/cursors.rs` test it, and `crowded_page_cursor.py at-once` holds.
