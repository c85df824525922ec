# Bug 466: an S3 prefix with `ü` or `~` was stored under another name

Found by: a tester who tried other databases' reported troubles (a model).

## How it showed

A backup to `s3://books/zürich` lay under `z%C3%BCrich/`, where no rule for that prefix reached it. One that had been copied to such a prefix was not found.

## Cause

`object_store`'s `Path::from` percent-encodes. `Path::parse` does not.

## Options

| Option | Verdict |
|---|---|
| Refuse such prefixes, or only take them literally | An upgraded node would not find its archive, and a manifest names the archive by the old URL |
| Use the encoded prefix if it has files | New files would stay misplaced, nodes could decide differently, and files under both names would have no answer |
| Write under the true prefix, and read under both | Chosen. It keeps no state, and the old files can be moved at any time |

## Fix

`archive/src/bucket/encoded.rs` joins the two prefixes, only if they differ. A prefix with `..` or a control character is refused, and its old files are had under their encoded name.

## Cost

For such a prefix, each listing, deletion and failed read is two requests, and the keys must be allowed both names. Other programs that read an archive must look under both, until the old files are moved.

## Test

`new_files_lie_under_the_prefix_as_given_and_old_ones_stay_readable`.
