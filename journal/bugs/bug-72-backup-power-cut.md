# 72. A power cut during a backup made every later incremental fail

Found by: the audit of 4ba760e.

## How it showed

After the cut, the backup's folder had an empty `manifest.json`, and each later incremental stopped at it as damage.

## Cause

The library that writes to a directory renames a file into place, and we synced it only afterwards.

## Fix

`Bucket::put` writes the file under another name, syncs it through the same handle, and then renames it. That also reports
a write error that a file system shows only when the file is synced or closed. The archive's files are written the same way.

## Test

`tests/faults/backup_power_cut.py` cuts the power at every step of a backup. It needs root, so it is in `make faults`.

## Cost

One more sync for each file.

## Attempts to break it

Backups were killed at random moments, and the later incrementals succeeded and were restored. No new cut of the power was staged.
