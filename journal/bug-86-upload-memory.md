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

The first reproduction was run again, on a debug build and a busy machine. The node peaked at 554 MiB with an archive, and at 302 MiB without.

## Still open

That is far more than `memory_mib` and a fifth. A file can have 32 MiB of pages, and an upload holds it four times over, whatever the node's memory.
The expected failure is `known_issue_86_an_upload_fits_in_a_small_nodes_spare_memory`, which compares those sizes and measures nothing.

Smaller files on smaller nodes were considered, and not built. A repair cuts its pages by the same setting, so a small node could no longer make a larger node's file again.
And more files make [bug 65](bug-65-slow-archive.md) worse. An upload has to stream its file.
