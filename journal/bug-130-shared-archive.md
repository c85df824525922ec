# Bug 130: two clusters of one name moved each other's files in the archive

## How it showed

A cluster was founded with the name and the archive of one that still ran. On real nodes, each moved the other's newest files to `strays/` whenever a lease changed hands, and put its own back.
Other programs found the history of both in one folder, with holes. Nothing was lost, since nothing is ever deleted from `strays/`: all 3,900 retries got their first receipts, and both backups succeeded.

## Cause

The folder was known only by the cluster's name. A file that a range has not named is taken for a stray ([bug 37](bug-37-slice-published-twice.md)), whoever wrote it.

## Fix

A survey first claims the folder, with an empty file in `owner/` that is named after the cluster's id. If another has claimed it, the survey fails, and so the range uploads and moves nothing.

A backup listed `strays/` before `history/`, and so could miss a file that was moved in between, and fail. It now lists them the other way round. That was found by reading, and has no test.

## Test

`a_cluster_leaves_the_archive_of_another_alone` and `a_folder_belongs_to_the_first_cluster_that_claims_it`.

## Cost

One more listing for each new leaseholder. A cluster that is founded again under an old name archives nothing until it has a URL of its own, which the guide has always asked for.

## Attempts to break it

A cluster that is started from copies of another's disks has the same id. To the archive it is that cluster after a rollback, which has to set files aside, so a claim cannot keep the two apart.
On real nodes such a copy ran beside its original, through six restarts of each. They moved each other's files. All 4,200 retries got their first receipts, and both backups succeeded.
