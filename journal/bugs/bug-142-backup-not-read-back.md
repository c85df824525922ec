# Bug 142: a backup with a damaged file reported success

Found by: a test that damaged a backup under way.

## How it showed

A test flipped one bit in a part while its backup was still under way. The backup succeeded, and only a restore would have told that it was worthless.

## Cause

The command checked what it had read from the cluster, but of what it had written only each file's size.

## Fix

It reads every part back, and checks its SHA-256, before it writes the manifest. A backup that fails this is removed. The manifest is read back too.

A file in a directory may come back from the page cache, so this cannot vouch for the disk below. A layer still checks only the sizes of the files of the layers below it.

## Test

`a_backup_whose_file_does_not_read_back_fails`.

## Cost

A backup reads and decodes as many bytes as it wrote.

## Attempts to break it

At first only by reading. No way was found for a damaged part to pass. A manifest that does not read back fails the command, but its folder is not removed.

Later, a part was spoiled while a real node's backup was under way, both full and incremental: a bit was flipped, or the file was cut, lengthened, zeroed, deleted or replaced by another backup's.
All twelve backups failed, and left no folder. The next full backup and a layer on it restored the right balance.
