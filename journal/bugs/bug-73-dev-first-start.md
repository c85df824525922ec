# Bug 73: `dev --dir` never served if its first start was interrupted

Found by: the audit of 4ba760e.

## How it showed

`tallydb dev --dir D` was stopped in its first milliseconds. Every later start said that it had found no cluster to join.

## Cause

The data dir's existence was taken to mean that founding had finished.

## Fix

The cluster is founded in a directory of another name, which is then renamed. A leftover one is deleted.

## Test

`a_first_start_that_is_cut_short_leaves_a_dir_that_serves`.

## Cost

None.

## Attempts to break it

25 dirs each had one to four starts killed within 0.3 s, some of them two at once. 34 kills left only the draft, and every dir then became ready. The rename is
synced when the node opens its data dir, before it serves. That was only read.
