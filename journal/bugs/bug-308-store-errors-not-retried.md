# Bug 308: one broken listing, or one `RequestTimeout`, ended a backup or a restore

Found by: a reviewer of what the code assumes of its libraries (a model). 05fafd51 had it.

## How it showed

Exit code 1 at once, though a request is to be retried for ten minutes. If it was the manifest's upload, the folder was not marked as failed, and `restore` refused the place.

## Cause

`object_store` reads the bodies of listings, copies and errors outside its loop of retries, and retries no status 400.

## Fix

A layer below that loop reads every body but a file's, and reports one that breaks off, or has a passing error's code, as a broken connection (`archive/src/bucket/s3.rs`). A loop of our own around each operation was the other way.
It would have multiplied the two loops' times, and had to tell errors apart by their text. A backup whose manifest cannot be written now marks its folder.

A retry still has its first signature, so temporary credentials that expire during an outage end the command.

## Test

`a_page_of_a_listing_that_fails_is_asked_for_again` and `a_write_outlasts_a_passing_error_and_no_other`.

## Cost

A store that always spoils an upload's checksum now fails after ten minutes, and not at once.
