# Bug 445: a backup to a mistyped place was saved under the current folder

Found by: a tester who tried other databases' reported troubles (a model).

## How it showed

A backup to `s3:/books/nightly`, `--to=~/backups` or `file://localhost/mnt/x` said "Saved", and lay in `./s3:`, `./~` or `./localhost`. The archive, `data_dir`, `dev --dir`, `lab --dir` and `cert --out` took such text too.

## Cause

Whatever had no `://` was a path, and nearly any text is one.

## Options

| Option | Verdict |
|---|---|
| Expand `~` and variables, and mend URLs | A node whose `data_dir` was `~/data` would start on another, empty folder after the upgrade |
| Take only absolute paths | It breaks `--to backups` and the default `data_dir`, which are sound |
| Take a folder that exists already | A nightly job that has made `./s3:` once would go on using it |
| Refuse the forms that plainly mean something else | Chosen. `./` before a name says that it is meant, so whatever was stored under one can still be opened |

## Fix

`archive/src/place.rs` checks each place where it is typed: in flags, and in a node's settings. A place that was resolved or stored, as in a manifest, is not checked again. A colon in a time of day passes, since people name folders by date.

A second tester (a model) found more forms that were "Saved" (bug 486). `10.0.0.12:80/books` passed for a time of day. The others were a mistyped colon or tilde, a placeholder such as `{{dir}}` or `<path>`,
and the `=` of `--to =/mnt`. Those are refused too. `books/night-$day` is not, since it may be meant, and still lies in the intended folder.

## Cost

A setting with such a name must be changed before the node starts. A mistake that leaves a plausible path, such as `s3/books`, cannot be told.

## Tests

`no_command_writes_to_a_mistyped_place`, `an_odd_name_that_is_meant_is_the_folders_name`, and the unit tests in `place.rs`.
