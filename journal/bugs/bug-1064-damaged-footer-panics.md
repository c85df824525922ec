# Bug 1064: a damaged footer of a Parquet file panicked its reader

Found by: the fuzz test of backups' files, which was written for [bug 1062](bug-1062-declined-excerpt.md). It was not staged on real nodes.

## How it showed

Twelve of 60 seeds ended inside the Parquet library, with `Decoder for dict should have been set`. A panic on any thread ends a node.

## Cause

Each row group has a checksum, but a reader that has no digest cannot check the footer. A footer that puts a column's start beyond its dictionary makes the library panic.
A restore meets that only if the manifest's checksum fits too. By reading, a node that clips an inherited file meets it after plain damage.

## Fix

Those readers contain the library's panics (`crates/io/system/src/panics.rs`), and report the file as damaged.

## Test

`no_file_of_a_backup_panics_its_reader`, in `crates/io/backup/src/fuzz.rs`.

## Cost

None that is known.
