# Bug 343: an archive that was mounted late got its first slice twice

Found by: a tester of storage (a model). 05fafd51 had it.

## How it showed

After a blackout during the cluster's first file, the nodes started before the archive was mounted. The slice was then published twice, or archiving stopped at the cluster's own file.

## Cause

A node tells the right store by the newest file that it knows, and it knew none. So a majority took the empty mount point to mean that the file was lost, and the leaseholder's survey of it stood for the tenure.

## Fix

A node calls a file lost only in a directory where the cluster's folder is, or can be made (`archive/src/store.rs`). To require that it be there would stop a range for good whose first file was staged in a wrong place.
And a span's first upload is followed by a second survey, so that no slice is published twice (`storage/src/paged/upload.rs`).

If the bare mount points of a majority can be written to, the file is still withdrawn. Archiving then stops with its alert until the file is moved to `strays/`.

## Test

`a_first_upload_is_refused_if_its_slice_turns_out_to_be_published`. The folder's check needs a read-only mount, and was tried only with the tester's script.

## Cost

One more listing for each span's first file.
