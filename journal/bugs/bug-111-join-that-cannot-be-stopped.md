# A join that found nothing could not be stopped

Found by: not recorded.

## How it showed

On a million entries, `FROM transfers t, entries e WHERE (t.id = e.id AND e.amount = 1) OR (t.id = e.id AND e.amount = 2)` was still
running after 80 s, with a `statement_timeout` of 25 s.

## Cause

A nested loop join compares a batch of 8,192 rows with its whole left side, and gives up its thread only between the batches that it
reads or returns. If no pair matches, that is billions of comparisons.

That query was a nested loop join because the allow-list of bug 38 has no rule that takes a common condition out of `OR`.

## Fix

The right side's batches are cut so that each makes about 8 million pairs, and the join yields before each piece
(`optimizer/physical.rs`). An equality of two columns that is in every branch of an `OR` is also a key of the join
(`optimizer/filters.rs`).

## Test

`a_join_that_finds_nothing_for_hours_can_be_stopped`, and the last two groups of `crates/io/sql/tests/queries.sql`.

## Cost

Not measured. A nested loop join whose left side has over 1,024 rows works on smaller batches.

## Attempts to break it

A hash join had the same fault. With a million rows of one key on the left, and a condition that no pair met, it was still running after 12 s, with a
`statement_timeout` of 2 s. Now the left side's rows are counted by the hash of their keys, and the right side's batches are cut by those counts. A nested
loop join is the case with no key. Each key is hashed once more, which was not measured. The test is `a_join_in_which_every_row_has_the_same_key_can_be_stopped`.

On 790,000 entries or more, left, full, semi, anti and cross joins with a `statement_timeout` of 3 s each stopped within 6 s, on a busy machine.

`LEFT`, `RIGHT` and `FULL` joins, `EXISTS`, `NOT EXISTS`, and keys of NULL, text and `numeric` were also tried, with 500,000 rows of one key. On a busy machine,
each stopped within 1.4 s of its timeout.
