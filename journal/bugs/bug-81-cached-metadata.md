# Accounts' metadata stayed cached, at 64 times what it was counted as

Found by: the audit of 4ba760e.

## How it showed

Reading 50,000 accounts' metadata of 16 kB each took a node to 1,017 MiB, with `--memory-mib 256`.

## Cause

The cache of rows is bounded by their number, at 256 bytes each. Only users' keys were taken for large.

## Fix

Any row that is loaded or written with over 128 bytes is evicted as soon as it is idle. That covers accounts with many holds too.

## Test

`an_idle_row_stays_in_memory_only_if_it_is_small`. The first reproduction is `tests/faults/cached_metadata.py`, where a debug build now ends at 388 MiB.
That is still more than the setting and a fifth, and the process never gives freed memory back.

## Cost

An idle account with several holds, or large metadata, is loaded again at its next use. It was not measured.

## Attempts to break it

The fix was read, and no hole was found. No attack was run on it.
