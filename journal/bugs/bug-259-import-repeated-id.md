# Bug 259: an import counted a line with a repeated id as done

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

Three payments with one id and three dates paid once. A second freeze under the first one's id left the account open. Both ended with "All changes are in the books".

## Cause

To the cluster the later line is a retry, which may differ in date, metadata and tags.

## Fix

The first pass refuses two lines that would take the same record, pointer, reference or name (`tallydb/src/import/survey.rs`). Against earlier files and other clients, a line is done only if the stored date, metadata and tags are its own (`tallydb/src/import/send.rs`).
One difference passes: a stored transfer with no date matches a line whose date is only its old timestamp, since that is what a client's own copy of the request leaves.

## Test

`two_lines_that_would_take_the_same_id_refuse_the_file` and `a_line_is_not_done_if_its_id_has_another_files_record`.

## Cost

Memory grows with the file: an entry of 24 bytes in a hash table for each id, reference and name. A capture takes one more look-up. The time was not measured.

## Attempts to break it

A tester (a model) found two more lines that were called done wrongly. A capture with no legs took all that was left of its hold, and is now refused unless that is nothing (`a_capture_with_no_legs_moves_nothing`).
An opening with no credit limit matched one that had a limit (`an_opening_with_no_limit_is_not_done_by_one_that_has_a_limit`).
