# Bug 86: an upload held a range's rows several times over

Found by: the audit of 4ba760e.

## How it showed

A node with 256 MiB, and a range with 192 MiB of rows, took 1,074 MiB at two small writes a second.

## Cause

Only a file's history was bounded. Its checkpoint had all rows of its span, and an upload holds the pages, the file, and both again as read back.

## Fix

A file ends where its checkpoint has as many pages as its history may. The rest of the slice goes in further files. Whether the next checkpoint is due is judged by all the files of the last.

That left a node of 256 MiB peaking at 554 MiB, since it still held each file four times over. Now the engine hands over one page at a time, and files are read back
and verified in pieces. Only the compressed file is ever whole in memory, since a store takes it in one request. A node holds one large file at a time, and files are half as large.

## Test

`a_file_is_bounded_however_many_rows_its_range_has`, and `work_on_files_fits_in_a_small_nodes_spare_memory`, which counts the bytes that are allocated while four threads upload, verify and repair the
largest files. That came to 455 MiB before, and is about 35 MiB now.

## Cost

A slice takes a file for every 8 MiB of history, or of rows in a checkpoint. An upload reads its runs twice, and a node's large uploads take turns. A staged file is read back in a GET for every 2 MiB.

## Tried and failed

Smaller files on smaller nodes were considered, and not built. A repair cuts its pages by the same setting, so a small node could no longer make a larger node's file again.

## Attempts to break it

The test ran 30 times on a busy machine, with from 1 to 32 cores. Its peak stayed between 34 and 35 MiB, where 51 are allowed.
