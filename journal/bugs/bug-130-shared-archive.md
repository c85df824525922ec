# Bug 130: two clusters of one name moved each other's files in the archive

Found by: an attempt to break the fix of bug 37.

## How it showed

A cluster was founded with the name and the archive of one that still ran. On real nodes, each moved the other's newest files to `strays/` whenever a lease changed hands, and put its own back.
Other programs found the history of both in one folder, with holes. Nothing was lost, since nothing is ever deleted from `strays/`: all 3,900 retries got their first receipts, and both backups succeeded.

## Cause

The folder was known only by the cluster's name. A file that a range has not named is taken for a stray ([bug 37](bug-37-slice-published-twice.md)), whoever wrote it.

## Fix

[Files never move](../archive-inheritance.md), and a copy serves only under a new name, with a folder of its own. That gives up the premise of the proof below: no cluster gets over a rollback by itself.
`a_cluster_on_copied_disks_leaves_the_archive_of_its_original_alone` was expected to fail, and now passes. The rest of this entry is about release 0.1.0.

## The first fix

A survey first claims the folder, with an empty file in `owner/` that is named after the cluster's id. If another has claimed it, the survey fails, and so the range uploads and moves nothing.

A backup listed `strays/` before `history/`, and so could miss a file that was moved in between, and fail. It now lists them the other way round. That was found by reading, and has no test.

## What stayed open in 0.1.0

A cluster that is started from copies of another's disks has the same id. If the original still runs, the two move each other's files.

The copy cannot tell. Take disks that were copied at some moment, and an archive with files from after it. In one run the original has since been destroyed, and this is a rollback: the later files must
be set aside, or other programs count a slice twice. In another the original is only paused, or cut off from the store, for as long as the copy cares to wait: the files must stay. The copy's disks, its flags
and the store are the same in both runs, so it does the same in both, and is wrong in one.

That assumes that a cluster gets over a rollback by itself, as the guide promises. If every cluster that found strays waited for an operator, a copy would move nothing. But other programs would
then go on seeing what a real rollback had lost, and the disks would fill meanwhile. The argument does not cover an original that is running and reaches the store. See below for that.

## Test

`a_cluster_leaves_the_archive_of_another_alone`, `a_folder_belongs_to_the_first_cluster_that_claims_it`, `a_leaseholder_with_the_wrong_url_claims_nothing_there` and
`a_cluster_writes_no_claim_where_its_newest_file_is_missing`. `known_issue_130_a_cluster_on_copied_disks_leaves_the_archive_of_its_original_alone` is expected to fail.

## Cost

One more listing for each new leaseholder. A cluster that is founded again under an old name archives nothing until it has a URL of its own, which the guide has always asked for.

## Tried and failed

**Giving way to whoever puts a file back** was built in the simulator, and taken out again. Each leaseholder repeated its survey at every scrub, so a running original put its files back.
A cluster moved no file that was in both `history/` and `strays/`, and archived nothing more. History was archived after 1 s beside the copy, and so scrubs were 4 s apart:

| Case | Without it | With it |
|---|---|---|
| A copy starts beside its original, idle or taking transfers | The original's file is hidden for the rest of the minute | It is hidden for 4 s, and the copy stops archiving |
| One cluster is rolled back, given its newer disks, and rolled back again | The lost transfer is set aside, and new ones are archived | **The lost transfer stays in `history/`, and a new one is not archived** |

The expected failure then passed, but only because it looks at the end. The copy had still moved the file, and real scrubs are up to a day apart. And the second row is a new bug, in a cluster that has no copy.
It cannot be mended, since that cluster's disks and store are those of a copy that restarts after its original has put the files back.

Two other ways to narrow the open case were weighed, and not built. Every cluster could renew a lease in the store, and a copy wait until that has lapsed. That would spare an original that is running and reaches
the store, but no other, and would hold up archiving after every restart of a whole cluster. Or the copy could take the claim over, but then a copy that is made for a test would stop the real cluster's archiving.

## Attempts to break it

On real nodes a copy ran beside its original, through six restarts of each. They moved each other's files. All 4,200 retries got their first receipts, and both backups succeeded.

The claim was at first written before anything had checked that the store was the right one. So a node whose directory had been moved away made it again, and the real one could not be renamed back.
A node with a wrong URL would have claimed that place too. Now a cluster claims no store that lacks its newest file.

## Attempts to break the inheritance

Five labs with an archive were recovered under load, four of them three times, with splits in between. One had been made by release 0.1.0. In each of the four, the archive was away during the second recovery.
An ancestor's count of files stayed the same through later recoveries. The feed, every retry's receipt and a restored backup all agreed with what had been sent.
