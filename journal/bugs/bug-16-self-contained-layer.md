# 16. A self-contained incremental backup still needed the archive

Found by: the audit of 4ba760e.

## How it showed

`backup --incremental --self-contained` succeeded, on a base that only named the archive's files. Once the archive was
gone, it could not be restored.

## Cause

Only the new layer was made self-contained. Nothing looked at the layers below.

## Fix

A backup that is not given the archive is refused as a layer on a chain that has any archived part. The message says to give
`--archive`, or to take a full backup.

## Test

`a_self_contained_layer_never_rests_on_a_backup_that_needs_the_archive`.

## Cost

A script that gave `--archive` only to its full backups must now give it to the incremental ones too.

## Attempts to break it

On a real node, a self-contained base got a layer that named the archive's files. A further layer was refused, with `--self-contained` and with
no flag. A new self-contained base and a layer on it, in the same place, were restored with the right balance after the archive had been deleted.
