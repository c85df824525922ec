# Bug 183: a flipped bit in a query's spill file was served as an amount

Found by: a tester, on real processes.

## How it showed

A cursor was open on a sort that had spilled to disk, and one bit of a spill file was flipped. A row then had 391892245 in place of 123456789, with no error.

## Cause

DataFusion's spill files have no checksums.

## Fix

The SQL process keeps a checksum for each 32 KiB that it spills, and checks a block before DataFusion sees it (`sql/src/spill/checked.rs`). Damage fails the query.

## Test

`a_spill_file_gives_what_was_written_or_an_error`. It tests the files, and not that queries use them.

## Cost

One more copy and a CRC of what is spilled, which were not timed, and 128 KiB of memory for each GiB.

## Attempts to break it

A flipped bit and a file cut short each fail the query, and the control gives all 600,000 rows.
Six sorts, groupings, windows and unions that spilled 4 to 8 files each agree with PostgreSQL. The limit on spilled bytes still gives 53400, and no file is left.
