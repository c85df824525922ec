# Bug 86: an upload held a range's rows several times over

## How it showed

A node with 256 MiB, and a range with 192 MiB of rows, took 1,074 MiB at two small writes a second.

## Cause

Only a file's history was bounded. Its checkpoint had all rows of its span, and an upload holds the pages, the file, and both again as read back.

## Fix

A file ends where its checkpoint has as many pages as its history may. The rest of the slice goes in further files. Whether the next checkpoint is due is judged by all the files of the last.

## Test

`a_file_is_bounded_however_many_rows_its_range_has`.

## Cost

A slice with a checkpoint takes a file for every 16 MiB of rows. An upload still holds its file several times, which does not shrink with the node's memory.

## Attempts to break it

The fix was read again, and nothing was found. No new case was run.
