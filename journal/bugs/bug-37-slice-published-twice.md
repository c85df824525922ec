# Bug 37: after a rollback a slice was published twice

Found by: the audit of 4ba760e.

## How it showed

A whole cluster went back to older disks, and archived a slice again. Both files stayed under `history/`. Every later backup with `--archive` failed its checksum, and
DuckDB counted the slice twice.

## Cause

A backup listed the folder, as DuckDB does. Nothing told it which files the ranges' logs had named.

## Fix

A backup asks the ranges for their files (`ScanKind::Files`), takes only those, and warns of each other file by name.

Other programs still counted the slice twice. So now each tenure lists the store once, before it uploads anything, and moves the files that lie beyond its range's frontier to `strays/`
(`crates/core/node/src/node/strays.rs`). It does so only once a log entry has shown that it still leads, and no other range has named the file. Nothing is deleted.
Nodes and backups look in `strays/` for a file that `history/` lacks, so not even a wrong move takes history from anybody.

That was so in release 0.1.0. Now [no file moves](../archive-inheritance.md): a cluster that goes back gets a new folder, and a range that finds such a file archives nothing.

## Test

`a_backup_passes_over_files_that_no_log_has_named`, `a_slice_is_in_the_archive_once_after_a_rollback` and the four scenarios after it,
`backups_find_files_that_have_been_set_aside` and `a_file_that_is_set_aside_is_no_longer_listed_and_can_still_be_read_and_repaired`.
Random runs check that no file is set aside without a rollback.

## Cost

A backup makes one more scan of each range, which reads no data. Each new leaseholder lists the store, from the day of its range's frontier on, and reads the footers of the later files.
In a directory that walks all of `history/`. A file's footer now has its span, and the log has a new kind of entry.

A range that alone has gone back to before a split stops archiving, if the other half has named one of their files. Neither moving that file nor leaving it would be right.

## Attempts to break it

Three real nodes were rolled back across a merge and 40 transfers, and one node with its archive in S3. The strays were set aside, and a backup from before the rollback was still restored.

That left a hole. A cluster went back to older disks, and was then given newer ones after all. Its logs named files that now lay in `strays/`, and nothing brought them back, so other programs missed that
history for good. Now a survey also looks there. If every range of a file's span names it, the files that overlap it are set aside, and it is copied back. It is not moved, since two clusters that move one file in
opposite directions could lose it. This costs each new leaseholder a listing of `strays/`, and if that has files, one more of `history/`. `files_are_put_back_when_a_rollback_is_undone_even_across_a_split` fails without that.
A survey waits until the engine has every file that the log names, and a half that still has the file staged finds it in `strays/` too, so that it names the file as the other half did.
On three real nodes, whose range had since been split nine ways, all 87 files went missing without it. With it all came back, and no other stayed.

On three real nodes, 100 s of splits, merges and lease transfers and a `kill -9`, under load, set none of 899 files aside.

Three real nodes went back to older disks, forward to newer ones, and then to the disks of the first rollback, with splits, merges and a `kill -9` each time. Retries, balances and past balances were right after each.
An incremental backup on the other history's was refused, and the backups of all three histories were restored rightly from the one archive. Two clusters of one name did disturb each other: [bug 130](bug-130-shared-archive.md).

## Tried and failed

Two other ways were weighed, and not built. Adopting a stray would bring back history that the range no longer has. Refusing to publish would fill the disks until an operator came.
