# Bug 250: a restore passed over a backup that it could not read

Found by: a reviewer of what the code assumes of its libraries (a model). 05fafd51 had it.

## How it showed

With one flipped bit in the inode of the newest backup's folder, or with that folder a link to a volume that was not mounted, `restore` took the backup before it and exited with 0. One of 100 saved transfers came back.

## Cause

`object_store` 0.13.2 leaves out of a directory's listing whatever it cannot `stat`. "I could not tell" became "there is none" in more places:

- It takes any XML for S3's listing, and ignores `IsTruncated`. The newest backups come last.
- It reports a broken link, or a directory, as a missing file.
- The archive used the same listings, so a file could be left out of `inherited.txt` for good. A damaged `inherited.txt` or `ancestors.txt` was read as a shorter list.
- `backup` took a damaged manifest to hide nothing, so a new cluster's empty backup could come on top, and be restored in its stead.

## Fix

`Bucket` lists directories itself, and only what is known not to exist is absent (`archive/src/bucket/directory.rs`). The list of backups has every name that may be a folder, and looks into none. So a bad folder fails
only the work that needs it: failing the whole listing would have let one old folder, or a stray link, stop every restore.

A reply of S3 must be a `ListBucketResult` that is the last page or has a token (`archive/src/bucket/s3.rs`). The two lists are checked when read, and written again at a survivor's start if they make no sense. They have no checksum, since other
programs read them; a backup's own checksum catches a line that is lost whole. A damaged manifest that is older than the cluster's books counts as being of other books.

A fixer (a model) later found two more of the kind. `restore` passed over a backup's folder that had become a plain file, and the data dir took a link that leads nowhere for an absent file. Both are errors now.
`a_folder_that_has_become_a_file_is_not_passed_over` and `a_note_that_cannot_be_read_is_an_error` fail without that.

## Test

`a_restore_does_not_fall_back_from_a_backup_that_it_cannot_read`, `a_new_clusters_backup_does_not_hide_one_whose_manifest_is_damaged`, `what_lies_behind_a_broken_link_is_not_taken_to_be_absent`,
`a_damaged_list_is_an_error_until_it_is_written_again` and `what_is_not_a_whole_listing_is_an_error`.

## Cost

A few calls of `stat` for each file that is missing in a directory, and a second parse of each page of a listing. Neither was measured. While the newest folder cannot be read, `backup` to that place fails too.
