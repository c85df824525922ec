# Bug 343: an archive that was mounted late got its first slice twice

Found by: a tester of storage (a model). 05fafd51 had it.

## How it showed

After a blackout during the cluster's first file, the nodes started before the archive was mounted. The slice was then published twice, or archiving stopped at the cluster's own file.

## Cause

A node tells the right store by the newest file that it knows, and it knew none. So a majority took the empty mount point to mean that the file was lost, and the leaseholder's survey of it stood for the tenure.

## Fix

A node makes the cluster's folder at its first start with a directory, and notes that in its data dir. While that folder is missing, it neither surveys, uploads nor calls a file lost (`server/src/data_dir/archive_folder.rs`).
And a span's first upload is followed by a second survey, so that no slice is published twice (`storage/src/paged/upload.rs`).

| Tried before | Why it was given up |
|---|---|
| Call a file lost only where the folder can be made | It can on a bare mount point that the node may write to |
| Have the range remember a withdrawn file, and stage it again if it turns up. This was written, and not run | A split forgets it, and nodes that share one bare mount point have published the slice there by then |

## Test

`a_first_upload_is_refused_if_its_slice_turns_out_to_be_published`, `a_bare_mount_point_is_not_taken_for_the_archive`, and `tests/faults/backups/archive_mounted_late.py`, also with `--writable`.

## Cost

One more listing for each span's first file. If every node's very first start was on a bare mount point that it could write to, archiving waits after the mount until the folder is made. The log says so.
