# Bug 182: a failover left a second name for a file in the archive

Found by: a tester, on real processes.

## How it showed

A leaseholder died or paused while it published a slice to a directory. Its successor left `NAME#0` beside `NAME`, for good. A program that read the whole folder counted 24,500 transfers in place of 19,800.
TallyDB's own answers were right, as were those of a reader of `*.parquet`.

## Cause

The object store library copies by making a hard link under a temporary name, and renaming that. If the target is a link to the same file already, the rename does nothing, and both names stay.
Likewise a file that was uploaded again was written beside its place, where a crash would have left it.

## Fix

Nothing temporary is made under `history/`. A file is linked straight to its name, or else renamed to it from `staging/` (`Bucket::install`). A second upload goes by way of `staging/` too.

## Test

`a_file_whose_publisher_died_halfway_gets_no_second_name`, in `crates/io/archive/tests/files.rs`. No test stages the crash during a second upload.

## Cost

None. Names with a `#` that an earlier build left under `history/` are not removed, and are safe to delete.

## Attempts to break it

The first case left no second name in 5 kills and 7 pauses, and the folder had exactly the acknowledged transfers.
Five published files were deleted or overwritten, and each came back with the same bytes. A watcher saw no other name under `history/` meanwhile, and `staging/` ended empty; no crash was staged during a second upload.
