# Bug 386: a start took a small node beyond its memory

Found by: the fixer of bug 307 (a model), in a profile.

## How it showed

A node of 128 MiB took 177 MiB as it started, with a last log file of 41 MiB.

## Cause

To find the log's end, it held that file and its mirror in memory, and read both again to find the log's secret. A file has up to 64 MiB.

## Fix

It finds the secret first.

## Test

`opening_a_log_takes_no_more_than_one_file_and_its_mirror`. It passed without the fix at first, since only a start after a crash looks for the log's end.
It now opens a copy of a log that is in use, and took 164 MiB without the fix, for a file of 40. It holds a clean start to the same bound.

## Cost

A start after a torn write reads the last file once more.
