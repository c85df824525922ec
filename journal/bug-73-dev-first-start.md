# Bug 73: `dev --dir` never served if its first start was interrupted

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
